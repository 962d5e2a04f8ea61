# A deleted directory without a row kept its entries

**Found by** the simulation, with seeds 96029 and 97065 of `--directed --add resync_deep_directory`.

**Symptom.** A complete point had `entries` rows that no path leads to.

**Cause.** During a full walk, the records of a directory that is absent from both the snapshot and the base are ignored,
because the base cannot have its entries. That is false if its `inodes` row was lost, or if its attributes were unreadable
from the start.

**Fix.** Such a FID is listed, which removes any entries. The first version covered only lost rows, and the second seed found
the other case.

**Test.** `test_deleted_directory_without_a_row_keeps_no_entries` in `tests/faults/test_walk_regressions.py`.
