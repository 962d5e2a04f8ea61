# A deleted directory without a row kept its entries

**Found by** the simulation, with seeds 96029, 97065 and 100072 of `--directed --add resync_deep_directory`.

**Symptom.** A complete point had `entries` rows that no path leads to.

**Cause.** During a full walk, a directory that is absent from both the snapshot and the base was neither listed nor updated
from its records, because the base cannot have its entries. That is false if its `inodes` row was lost, if its attributes
were unreadable from the start, or if the run that removed its entries was lost.

**Fix.** Such a FID is listed, which removes any entries. The first version covered only the first case, and each later seed
found another.

**Test.** `test_deleted_directory_without_a_row_keeps_no_entries` in `tests/faults/test_walk_regressions.py`.
