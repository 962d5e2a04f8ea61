"""Restoring a point, or deleted files, into a directory."""
