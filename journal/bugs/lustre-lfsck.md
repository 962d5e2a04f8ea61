# Points lacked the repairs of LFSCK

**Found by** a model that reviewed the documented limits.

**Symptom.** After LFSCK had restored an entry, complete points lacked it until an operator ran `resync /`.

**Cause.** LFSCK writes no records.

**Fix.** The agents report LFSCK's status, start time and count of runs, before each barrier and after each snapshot. If
it has run between the first report of one cut and the second of the next, the window lists the changed inodes of the MDTs.

**Option.** Adding that state to the MDT's boot ID would have had the same effect, but a boot ID that changes during a cut
discards the cut, and one that changes at all can end an exclusion.

**Cost.** While LFSCK runs, and once afterwards, each window compares up to 32 inodes per changed inode.

**Tests.** `test_each_window_in_which_lfsck_may_have_run_lacks_records`, and on Lustre `test_repair_by_lfsck_is_replicated`.
