# Retention pruned confirmed versions whose successor was pending

**Found by** a model tester of the documented promises, with a media error and with a burst followed by a server failure.

**Symptom.** `sync --path` confirmed a file. Its successor then stayed pending, and after `keep_all_seconds` no point had the file.

**Cause.** Retention kept the first point of each hour that preceded a pending change, and another only for a file whose inode was
unread. Pending data, and a successor that took the name by `rename`, got none. This was the third fix of a single case, after
[the replaced path](retention-of-replaced-pending-path.md) and [the unread file](retention-pruned-version-of-unread-file.md).

**Fix.** One rule replaces both. From the stored versions of `entries`, `inodes` and `pending`, retention computes for each pending
path the interval of points that have its last replicated version, and keeps the fewest points that touch every interval. It follows
the path through all files that it has had, and the file through its renames. It does that at the point after the last expired
one: a path that is exact there needs no older point, so the hour of recent points is never read.

| Option | Why not |
|---|---|
| Keep the point before every start of an unreadable range | A deferred file can become unreadable after its version is pruned. An outage also makes another file pending in each window. |
| Open each retained point and resolve the paths there | One lookup per point, and a checkpoint that is replaced every 10 s has a chain of 360. |
| Keep rows of single files without their point | No limit on points would be needed, but compaction, collection and every reader would need a second kind of version. |
| A budget in bytes | What a point retains is known only after compaction. The cost that grows is the manifest's list of pages. |

**Limit.** Files that are each replicated for one window and then stay pending need one point each, so there is a limit of 512. Above it,
the versions that lasted the fewest points go first, which are mostly the first bytes of a growing file. Those with an unreadable
successor go last. Below a directory that replaced another and cannot be listed, only the last point before that is kept.
A file that a complete point excludes counts as deleted, so its earlier data expires even if the file is pending later.

**Cost.** `benchmarks/retention.py` with 2 million files, of which 100,000 at random are pending since 200 different points: one cold pruning
took 4.1 s on two shared cores, and kept 21 points. In a profile, two thirds of it were lookups. The former rule took 0.04 s and kept 2, because it
read no link within the first hour. Expired partial points now wait for a batch of one per 2,000 pending files, from 32 to 1,024. Nothing larger was measured.

**Tests.** `tests/repository/test_retention_of_pending_paths.py`, which includes random histories with compaction. Once, the fault simulation also ran with
a check after each publication that resolved every pending path in every point. Of over 500 such paths it found two without a kept version, and both had been excluded in between.
