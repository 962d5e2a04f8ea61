"""The primary site's node. `cycle` is the replication cycle; start reading there."""
