"""`fidsync drill`: a timed and checked restore of a sample."""
