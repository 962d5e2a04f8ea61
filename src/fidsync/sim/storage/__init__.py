"""A simulated storage server."""
