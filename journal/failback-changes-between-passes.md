# A failback reverted changes between its passes without listing them

**Found by** a model that listed the documented limits.

**Cause.** Only the first pass could compare the source with the base, because later differences include the failback's
own writes.

**Fix.** A pre-copy keeps its final snapshot. The next pass compares the inodes that have changed since with it, commits
the list, and destroys it before it writes. Recording every written name and attribute in the index was rejected,
because that would about double it.

**Still open.** A change during a pass, or after an interrupted one, cannot be told from the failback's own writes
without that record. Its data is still moved aside.

**Cost.** One snapshot on the fenced source between passes.

**Test.** `test_change_between_passes_is_listed` in `tests/recovery/test_failback.py`.
