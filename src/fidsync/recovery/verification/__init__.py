"""Finding and repairing damage in a repository."""
