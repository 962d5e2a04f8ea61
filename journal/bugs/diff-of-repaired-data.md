# `diff` and `history` omitted data that a resync had repaired

**Found by** a model that read the code.

**Cause.** Both took equal data versions for equal data. That holds at the source, but not for a point that was wrong.

**Fix.** A file whose inode row was rewritten with the same version is compared by its chunk hashes.

**Cost.** Both read the chunk rows of such files, which include those with new attributes or names.

**Test.** `test_repaired_data_is_a_change` in `tests/recovery/test_change_queries.py`.
