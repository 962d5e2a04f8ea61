"""The interface through which the replicator sees a file system, and its adapters."""
