"""Reading the tables at a point."""
