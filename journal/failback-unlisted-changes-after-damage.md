# Any recorded damage kept a failback from listing reverted changes

**Found by** a model developer, by reading.

**Cause.** With any damage in the manifest, even a lost pack or a repaired loss in an old point, the pass compared every inode
instead of using the source's list of changes. Only that list yields the `attributes`, `renamed` and `removed` rows.

**Fix.** The list is used unless the tree's point, or a later one, lacks rows.

**Still open.** In that case the three kinds are not listed. Created and modified files are still moved aside. The list
is also what selects the directories to visit, and using it only for the report was not attempted.

**Tests.** `test_unreplicated_chmod_is_listed_despite_a_lost_pack` in `tests/recovery/test_failback_damage.py`, and an
expected failure in `tests/known_issues/test_failback.py`.
