# A failback reverted changes between its passes without listing them

**Found by** a model that listed the documented limits.

**Cause.** Only the first pass could compare the source with the base, because later differences include the failback's
own writes.

**Fix.** A pre-copy keeps its final snapshot. The next pass compares the inodes that have changed since with it, and commits the
list before it writes.

**After an interrupted pass** there is no final snapshot. Each pass therefore keeps its initial one until it ends, and logs the names and
attributes that it writes: as unknown before it sends a batch, and with their values once that is confirmed. The next pass compares the
source with that snapshot and that log. What an unconfirmed batch touches is skipped, because it can be in any intermediate state.

**During a pre-copy.** The final snapshot hid what a client had changed during the pass, and the next pass reverted that unlisted. A pre-copy now ends
with the comparison that follows an interrupted pass, before it replaces its initial snapshot. An earlier plan left that to the next pass, and was rejected
because the jobs can be stopped then. The last pass needs no comparison: what it does not overwrite stays.

**Still open.** A change of attributes is not listed if the running pass overwrites it. No complete fix is possible. A file system has no
compare-and-set for attributes, so a `chmod` between any check and the write leaves no trace: the inode, and even its change time, are as without it.
A check in the writer would shorten the interval from the pass to one system call. It was not built.

**Cost.** One snapshot on the fenced source between passes. During a pass, a row per written name and inode in the index, and two commits
of the index per batch. A pre-copy reads the inodes that it has written in two snapshots: 2.6 s of 34 s for 20,000 new files of 100 bytes,
in one run on a loaded 2-core machine. An attribute that Lustre stores differently than
it was written would be listed as a client's change, which could not be tested.

**Tests.** `test_change_between_passes_is_listed` in `tests/recovery/test_failback.py`,
`tests/recovery/test_failback_interruptions.py`, and `test_changes_during_a_pre_copy_are_listed` in
`tests/recovery/test_failback_reverted_changes.py`. `tests/known_issues/test_failback.py` has the expected failure.
