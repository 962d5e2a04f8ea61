"""Copying a repository to another location."""
