"""The steps of one window. Start reading at `replication`."""
