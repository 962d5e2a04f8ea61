"""The searches for differences that no change log record names."""
