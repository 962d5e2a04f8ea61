"""Recovery points as a FUSE file system."""
