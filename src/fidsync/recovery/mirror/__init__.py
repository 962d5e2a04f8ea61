"""Keeping a directory equal to the newest point."""
