"""What the sender that holds the lease does. Start reading at `cycle`."""
