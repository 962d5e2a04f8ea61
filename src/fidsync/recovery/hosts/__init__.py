"""Sharing the work of one command among all hosts on which it was started."""
