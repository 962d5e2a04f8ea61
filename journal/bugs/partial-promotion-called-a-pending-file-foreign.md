# A partial promotion said that a replicated file was not in the backup

**Found by** a model tester of failback.

**Symptom.** For a pending file in a renamed directory, `promote --mirror --partial` warned "not in the backup, so removed" with the old path.

**Cause.** The promotion drops a pending link from the index, so that it is written again. The comparison of its directory then took it for another program's.

**Fix.** Such a link is still removed and written again, but is not reported if the index had it.

**Test.** `test_pending_file_is_reported_neither_as_foreign_nor_as_inconsistent` in `tests/recovery/test_failback_pending.py`.
