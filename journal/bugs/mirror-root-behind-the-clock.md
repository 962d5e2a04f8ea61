# A mirror was refused if its root was modified while the clock was behind

**Found by** a model tester of recovery.

**Cause.** Between updates, an earlier change time of the root is the only sign of an older image.

**Fix.** `mirror` then compares every entry with its signature, and the root's names with the index. If all match, an older
image could differ only in the root's attributes. The index is marked incomplete, so the tree equals no point until an
update has written those. `--status` and `promote` refuse it until `mirror` has run.

**Limit.** The refusal remains if an entry below the root has changed too, or if jobs have used the tree.

**Cost.** One `lstat` per entry, only in that case.

**Test.** `test_root_is_modified_while_the_clock_is_behind` in `tests/recovery/test_identity.py`.
