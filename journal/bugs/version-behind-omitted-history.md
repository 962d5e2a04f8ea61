# Retention pruned the last replicated version of a file that was pending for 64 windows

**Found by** a model's review of two changes that were written in parallel. No release has it.

**Cause.** `View.read_versions` was a lookup at the newest point in each tier. The lookup blocks of a large run omit
the older `inodes` rows of a FID that has 64 of them, and such a lookup reads no row group. A file that each window
changes and defers therefore had no row in the points with its last exact data, and retention did not keep them.
At an older point, the same method returned each row of the blocks twice.

**Fix.** `lookup_versions` has `includes_history`, which reads the row groups of those FIDs and skips no tier.
`read_versions` removes the duplicates.

**Test.** `test_version_stays_if_the_lookup_blocks_omit_its_row` in
`tests/repository/test_retention_of_pending_paths.py`.
