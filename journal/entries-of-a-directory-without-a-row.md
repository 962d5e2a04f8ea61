# A deleted directory kept its entries after the loss of its row

**Found by** the simulation, with seed 96029 of `--directed --add resync_deep_directory`.

**Symptom.** A complete point had `entries` rows that no path leads to.

**Cause.** During a full walk, the records of a directory that is absent from both the snapshot and the base are ignored,
because the base cannot have its entries. That is false if its `inodes` row was lost.

**Fix.** While `inodes` rows are being rebuilt, each such FID is listed, which removes any entries.

**Test.** `test_deleted_directory_whose_row_is_lost_keeps_no_entries` in `tests/faults/test_walk_regressions.py`.
