# A failback reverted changes between its passes without listing them

**Found by** a model that listed the documented limits.

**Cause.** Only the first pass could compare the source with the base, because later differences include the failback's
own writes.

**Fix.** A pre-copy keeps its final snapshot. The next pass compares the inodes that have changed since with it, and commits the
list before it writes.

**After an interrupted pass** there is no final snapshot. Each pass therefore keeps its initial one until it ends, and logs the names and
attributes that it writes: as unknown before it sends a batch, and with their values once that is confirmed. The next pass compares the
source with that snapshot and that log. What an unconfirmed batch touches is skipped, because it can be in any intermediate state.

**Still open.** A change during a pass is not listed.

- If the pass overwrites it, no fix is possible. A file system has no compare-and-set for attributes, so a `chmod` between any check and
  the write leaves no trace.
- Otherwise the log would find it, if each pre-copy were treated as interrupted. That is not done. The last pass, during which the jobs
  are stopped, would then compare everything that the previous one wrote in two snapshots. And any attribute that Lustre stores
  differently than it was written would be listed in every failback, which could not be tested.

**Cost.** One snapshot on the fenced source between passes. During a pass, a row per written name and inode in the index, and two commits
of the index per batch.

**Tests.** `test_change_between_passes_is_listed` in `tests/recovery/test_failback.py`, and
`tests/recovery/test_failback_interruptions.py`. `tests/known_issues/test_failback.py` has the expected failure.
