"""Promotion of the backup site, and the return of its tree to a source."""
