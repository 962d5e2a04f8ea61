# `verify --against-source` accepted a skipped file that the source can read

**Found by** a model that read the code.

**Cause.** The comparison ignored every file without a data version, and the tree check those with a skip reason.

**Fix.** Unless it is excluded, a file without a version whose data the snapshot provides is a difference, so `--repair`
resyncs it.

**Test.** `test_skipped_file_that_the_source_can_read_differs` in `tests/recovery/test_against_source.py`.
