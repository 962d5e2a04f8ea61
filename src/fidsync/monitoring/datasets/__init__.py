"""The newest point in which a path is exact, and its age against the path's own objective."""
