"""Reading the change logs, and keeping them below the backlog cap."""
