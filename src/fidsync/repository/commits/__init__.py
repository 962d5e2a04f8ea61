"""The chain of manifests, and how each kind of commit changes a manifest."""
