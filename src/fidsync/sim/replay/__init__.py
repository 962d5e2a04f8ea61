"""Execution of recorded operations against the simulated file system."""
