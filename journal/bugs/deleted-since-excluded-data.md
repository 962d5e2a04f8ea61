# `--deleted-since` restored an empty file although a point had its data

**Found by** a model tester of the operator's commands, with a file that `fidsync exclude` had named.

**Cause.** Only a pending or missing inode made it look at earlier points.

**Fix.** So does a regular file without a data version. If no point has data, it is reported as before.

**Test.** `test_file_comes_from_the_point_before_its_exclusion` in `tests/recovery/test_change_queries.py`.
