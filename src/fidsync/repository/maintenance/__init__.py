"""The background work that keeps a repository small and intact."""
