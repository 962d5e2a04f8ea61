"""The same backlog, drained by fidsync and by other replication tools."""
