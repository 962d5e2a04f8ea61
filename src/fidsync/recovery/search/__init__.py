"""Parallel scans of a repository's tables, for `find`, `usage` and `diff --path`."""
