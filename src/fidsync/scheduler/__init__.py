"""Runs idempotent tasks concurrently."""
