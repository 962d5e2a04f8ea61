"""A simulated metadata server."""
