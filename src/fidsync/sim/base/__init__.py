"""The base: files that are computed from a seed, below the tables of the servers.

A server imports this package, and with it NumPy, only if it has a part of a base.
"""
