"""The source adapter of the simulated file system."""
