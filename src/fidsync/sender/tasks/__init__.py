"""The tasks that any sender executes for the coordinator."""
