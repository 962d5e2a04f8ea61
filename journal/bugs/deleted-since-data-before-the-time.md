# `--deleted-since` used no data from before its time

**Found by** a model tester of `restore`.

**Symptom.** A file that was pending from before `TIME` until its deletion was omitted, and one that `fidsync exclude` had
named was restored empty. Earlier points had both.

**Cause.** One range of points served both to select the deletions and to find their data.

**Fix.** For the selected files that still lack data, the search continues in the earlier points of the epoch, back to the
oldest version of those inodes that can have data. No other fix was tried.

**A second bug,** found by reading: if such a file had its data only under an earlier path that another file now has, as
after a log rotation, it was neither restored nor named. It now stays pending, with exit code 3.

**Limit.** The points of an epoch that ended before `TIME` are not searched. The file is then named, with exit code 3.

**Cost.** One query per earlier point while a deleted file lacks data. A file that never had a data version adds none.

**Tests.** `test_data_comes_from_a_point_before_the_time` and `test_pending_file_whose_earlier_path_is_taken_is_named`
in `tests/recovery/test_deleted_history.py`.
