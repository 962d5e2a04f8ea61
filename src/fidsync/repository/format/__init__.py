"""The encodings of manifests, pages, runs and packs."""
