"""FIDs, the record codec and the order-free merge. No module here performs I/O."""
