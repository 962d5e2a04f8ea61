# A resumed plan read the log of a restored shard

**Found by** a model tester of the core under load.

**Symptom.** A shard was restored from a copy between a cut and the scan of its log. The complete point had a marker file
without the rename that preceded it.

**Cause.** No snapshot covers a log. The missing records looked like the gap of a failed transaction, and the window read no
inode of that shard, which would have shown the absent snapshot.

**Fix.** After reading, a scan task compares the shard's boot ID with that of the cut. A restart therefore abandons a plan
whose logs are unread.

**Test.** `test_plan_is_abandoned_if_a_shard_restarts_before_its_log_is_read` in `tests/faults/test_window_regressions.py`.
