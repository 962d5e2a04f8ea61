"""The source adapter for Lustre on ZFS, and the agent that it calls."""
