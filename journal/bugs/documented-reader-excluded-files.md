# The DuckDB recipe returned zeros for excluded files

**Found by** a model tester of the connectors.

**Cause.** Such a file has a size but no extents, like a hole.

**Fix.** `extract_file` raises an error if the inode has no data version.

**Test.** `test_documented_reader_refuses_a_file_without_data` in `tests/recovery/test_omissions.py`.
