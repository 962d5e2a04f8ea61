"""A simulated sharded file system: servers, client library and workloads."""
