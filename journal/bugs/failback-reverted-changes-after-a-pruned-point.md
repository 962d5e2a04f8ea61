# A failback reverted the changes after a mirror's pruned point without listing them

**Found by** a model tester of the fixes of failback.

**Symptom.** The attribute changes, deletions, links and directories that the source had replicated after the pruned point of a mirror were reverted,
and not listed. Neither was the deletion of a name in a lost `entries` run.

**Cause.** The list compared the source with the newest point, which has those changes. The pass compared it with the tree, and took each
difference without data for the work of a job.

**Fix.** Without the tree's point, it is unknown which site has caused a difference, so the pass lists each before it writes: other attributes of an inode
that no pass has claimed, a directory or further link that the tree lacks (`unconfirmed`), and a name that only the tree has (the new kind `absent`).
The last also applies to a directory that has lost names, and to a former primary without a complete point.

**Rejected.** Telling a client's deletion from a job's creation by the mirror's index, or by birth times. A mirror that stayed in an earlier epoch has
the output of the first failover, which neither knows, and which a client can have deleted since.

**Cost.** In those cases the list also has the attribute changes of jobs before the first pass, and each name that they add to a directory of the source.

**Limit.** If the name of a directory is lost and the tree is no mirror, nothing relates it to the tree's. It is moved aside and listed as `damaged`,
and the deletions in it are not listed one by one.

**Tests.** `test_changes_after_the_pruned_point_of_a_mirror_are_listed` and `test_deletion_of_a_name_that_the_backup_has_lost_is_listed` in
`tests/recovery/test_failback_reverted_changes.py`.
