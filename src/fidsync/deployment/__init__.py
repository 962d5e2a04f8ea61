"""Creating and checking the configuration of two real sites."""
