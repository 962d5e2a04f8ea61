"""The backup on durable storage: objects, tables, packs, manifests and their maintenance."""
