# A failback without a list of the source's changes reverted them unlisted

**Found by** a model that listed the documented limits. A model developer found the case of a lost run by reading.

**Symptom.** If the former primary was in a full walk, or could not name its changed inodes, the failback listed none of the attribute changes,
renames and deletions that it reverted. It also omitted those that were replicated after a mirror's point, if their `inodes` run was lost.

**Cause.** These rows came only from the set of changed inodes. Without it the pass compared every inode with the tree, which does not say
which site has changed it. With a lost run, it used a set that was known to be incomplete.

**Fix.** In all three cases the first pass compares the whole snapshot with the tree's point before it writes, and lists the inodes that differ
as it lists the changed ones. This replaces the incomplete set.

**Cost.** In those cases, the first pass reads the metadata of the source and of the point once more, except below excluded directories. If an
`entries` run and the parent index are both lost, each name in that run can be listed as renamed, and no longer only those in changed directories.

**Tests.** `test_changes_are_listed_after_an_unfinished_full_walk`, which adds the walk to the manifest, and the next two tests in
`tests/recovery/test_failback_reverted_changes.py`.
