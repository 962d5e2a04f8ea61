# A failback called a consistent source inconsistent after a partial promotion

**Found by** a model tester of failback.

**Symptom.** A file got an excluded second link while its storage server was down, and jobs deleted that link's directory. The failback exited with 3, and
reported more links than the inode counts.

**Cause.** The point had the new link, but the earlier inode row of the unread file.

**Fix.** For an unread file, the source's link count is used if it is higher.

**Test.** `test_pending_file_is_reported_neither_as_foreign_nor_as_inconsistent` in `tests/recovery/test_failback_pending.py`.
