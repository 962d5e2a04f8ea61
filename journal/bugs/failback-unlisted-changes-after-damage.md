# Any recorded damage kept a failback from listing reverted changes

**Found by** a model developer, by reading.

**Cause.** With any damage in the manifest, even a lost pack or a repaired loss in an old point, the pass compared every inode
instead of using the source's list of changes. Only that list yields the `attributes`, `renamed` and `removed` rows.

**Fix.** The list selects the directories to visit unless the tree's point, or a later one, lacks rows. In that case it is used
for the report alone. A directory whose `inodes` row is lost is compared with the tree instead.

**Failed attempt.** The first version listed each name of a lost `entries` run as `renamed`. The parent index now decides for such
a directory. If that is lost too, a name can be listed as renamed or removed although it was not.

**Limit.** If a name is in a lost run and the source has deleted it, neither the source nor the `entries` table shows that the source had it.
Such a name is [now listed as `absent`](failback-reverted-changes-after-a-pruned-point.md), and a [comparison](failback-after-an-unfinished-walk.md) has replaced the list.

**Cost.** The first pass reads the changed inodes twice.

**Tests.** `test_reverted_changes_are_listed_despite_a_loss`, `test_unreplicated_chmod_is_listed_despite_a_lost_pack` and
`test_name_that_a_lost_run_removed_does_not_return` in `tests/recovery/test_failback_damage.py`.
