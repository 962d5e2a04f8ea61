# `verify --against-source` failed when it kept losing its snapshot

**Found by** two runs on a host without free memory.

**Cause.** Each change of the coordinator destroys the snapshot, and four losses without progress ended the command. The
logs of those runs are gone, so that this caused them is an inference.

**Fix.** It continues until `--timeout` has passed without progress.

**Test.** `test_comparison_outlasts_many_lost_snapshots` in `tests/recovery/test_against_source.py`.
