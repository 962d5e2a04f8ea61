"""Selecting and reading recovery points."""
