# `mirror --status` reports a point for a modified tree

**Found by** a model that listed the documented limits.

**Cause.** It reads only the index. An update compares only the inodes that it touches, because a promotion would otherwise
scan the tree.

**Failed attempt.** `--status` compared every entry with its signature, gave exit code 3 for a difference, and asked the next
update for a repair. A model tester of recovery found two faults. After a `promote` without `--mirror`, a status query made
the mirror delete the output of jobs, which had no other copy. And an untouched mirror failed the comparison after one link
of a file was renamed: the removal of the staged link changes the inode's change time after its signature is recorded.
Existing indexes have such signatures, so a signature can say that a file must be copied, but not that another program wrote
it. The change was reverted.

**State.** [`mirror --check`](check-of-a-mirror.md) finds the modifications. `--status` still does not: `test_mirror_that_reports_a_point_equals_it` in `tests/known_issues/test_restore.py` is an expected failure.
