"""Updating a POSIX tree to equal a recovery point. Shared by restore and mirror."""
