# A tail hash that outlived its data

**Found by** a model tester of the window.

**Symptom.** A file with a pending append was truncated and written again with the same bytes and more, while its
storage server paused. A complete point had 101,000 zeros in the file, and `restore` and `verify` exited with 0.

**Cause.** The window that saw the empty file could not read its inode, so the older row stayed, with its `tail_hash`.
A job on that point copied the pending range from its snapshot, in which the range was zeros. The next window found
that the source matched the old hash, and did not send the range.

**Fix.** A `tail_hash` is used, or carried to a new row, only if the base's row has the version of the previous cut.
`layout_id` already had that condition.

**Options.** The report proposed that a job skip unread files, as a window does. That closes one route. During a full
walk, a window also copies pending ranges of files whose rows are outdated, and nothing marks those as unread. The
ranges that the source lists as changed cover whatever such a copy got wrong, so only the hash had to go. The other
writers were checked by reading: a repair stores bytes with the same hash, adoption writes new rows, and a fingerprint
only selects candidates, whose blocks are then hashed.

**Cost.** After an unread window, a receiver hashes up to 128 KiB of the file's tail.

**Why the campaign missed it.** Its workloads never write a file again with its former content.

**Test.** `test_pending_tail_that_a_job_copies_from_a_snapshot_with_other_data` in `tests/faults/test_missing_data.py`.
