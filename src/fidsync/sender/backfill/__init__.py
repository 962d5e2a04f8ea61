"""Backfill jobs, which copy the data that a partial point lacks."""
