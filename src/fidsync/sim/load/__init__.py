"""Synthetic load for the simulated file system."""
