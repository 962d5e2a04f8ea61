"""The replicator's use of the source: its state, cuts, resync flags and operator controls."""
