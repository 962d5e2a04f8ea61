# The checker accepted a hole over data of the same point

**Found by** a model's comparison of `tests/faults/tables.py` with its version before patches. No such rows were seen.

**Cause.** A tombstone and a row with the same key and point were a violation. With patches, the checker counted the
two kinds of rows separately, and applied a hole only to older rows. It then read the data, where fidsync reads zeros.

**Fix.** `list_duplicate_chunks` also returns each row with data that a hole of its own point overlaps.

**Test.** `tests/faults/test_tables.py`.
