# `--deleted-since` named a point that never had the file

**Found by** a model tester of `restore`.

**Symptom.** A file that only pruned points had was reported as "under another path" in a retained one, with exit code 3.

**Cause.** Its rows remain until compaction. The search for moved entries did not check that the point has the entry.

**Fix.** It does now, so the result is that after compaction. No other fix was tried.

**Test.** `test_file_that_only_pruned_points_had_is_ignored` in `tests/recovery/test_deleted_history.py`.
