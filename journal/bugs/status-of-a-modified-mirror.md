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

**Fix.** Between updates, the mirror runs the read-only comparison of [`mirror --check`](check-of-a-mirror.md) on 16 directories at a time, for 5% of its time. The index has
the position. The search stays at a batch with a difference, and `--status` exits with 3 for as long as that lasts, so no list of findings can become outdated.
It repairs nothing and confirms each outdated signature with the backup, which avoids both faults above.

| Option | Why not |
|---|---|
| A whole scan in each update | Hours for a large tree. |
| `fanotify` | It misses other hosts, and the time in which the mirror is stopped. |

**Cost.** On one core of a busy machine, three passes over 50,000 empty files on tmpfs took 0.70 to 0.73 s, in steps of at most 0.27 s. At 5% of the time that is 3,500 entries
per second, or about a week for 2 billion on a destination as fast.

**A false alarm.** The root is always compared with the backup. On a destination that rounds times down, every `mirror --once` therefore exited with 3. The comparison now accepts a rounded time.

**What remains.** A pass takes 20 times as long as `--check` with one worker, and a stopped mirror searches nothing. A batch is not divided, so a huge directory delays an update.

**Tests.** `tests/recovery/test_mirror_inspection.py`.
