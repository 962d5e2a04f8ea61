# A failback deleted the files whose names the backup had lost

**Found by** a model developer, by reading, and independently by a model tester of recovery.

**Symptom.** An `entries` run was lost, and the loss recorded. `restore` omitted the names of that run, and the failback from
that tree deleted them on the intact primary. It listed nothing, and exited with 0.

**Cause.** A file counted as stored if the point had its inode and its data. No command can restore it without a name.

**Fix.** If `entries` rows are lost, an inode that a pass deletes or patches must also be reachable from the root through
confirmed entries. Any other is moved aside as `damaged`.

**Rejected.** Leaving such names in place. A lost run can also hide a rename, so the source could get both names, and the
tree of a mirror can lack the name because a job deleted it.

**Cost.** One lookup of ancestors per batch, only in a point with such a loss.

**Test.** `test_file_whose_name_is_lost_is_moved_aside` in `tests/recovery/test_failback_damage.py`.
