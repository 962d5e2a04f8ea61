"""The requests and replies that senders, receivers and commands exchange."""
