# Compaction discarded the `chmod` before a deletion

**Symptom.** A file was made private and then deleted. Once the points between were pruned, `mount --all` let everyone read its older versions.

**Fix.** Compaction keeps the last live `inodes` row before a tombstone, although no point has it, while an earlier interval can have that inode. The mount already
used the last live row.

| Option | Why not |
|---|---|
| Keep that row for every deleted inode | A row that everyone can read, and that has no ACL, restricts nobody. Most temporary files are such. |
| Keep it only if it differs from the previous row | That row is usually in another run. |
| Deny every file whose last points are pruned | That is nearly every deleted file, which is what users look for. |

**Cost.** One row per deleted private inode, until no run can have an older row of it. For private temporary files that is as long as their tombstones last. It was not measured.

**Tests.** `test_chmod_protects_a_deleted_file` and `test_last_permissions_are_discarded_with_the_last_point_of_their_file` in `tests/recovery/test_revocation.py`.
