# A failback moved aside a new pending file, and linked it back

**Found by** the fault campaign's procedure `failback`, with seed 65020.

**Symptom.** After a partial promotion with a stopped storage server, a file that the mirror omitted was listed as
`created`. It stayed in place, with a second link in `/fidsync-unreplicated-1`.

**Cause.** A file counted as partly replicated only if the point had its inode. A new file whose size cannot be read has
only an entry and a pending row.

**Fix.** The point's unread FIDs count too.

**Test.** `test_failback_leaves_a_new_file_of_a_stopped_storage_server` in `tests/recovery/test_partial_points.py`.
