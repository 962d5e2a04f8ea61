# The independent check of release 0.2

A model that wrote none of the code listed the promises, read the code that is new since 519421a for ways
to break them, and then ran the fault campaigns with new seeds. It also wrote the fixes below, so
only their tests and the campaigns check those.

## The promises

[Guarantees](../../docs/guarantees.md) has 27 promises, each with its check. They cover all that the lab asked for:

| Requirement | Promises |
|---|---|
| A record is purged only once its data and the position are durable | Purge safety, Durability |
| No duplicate, resurrected file or rescan after a crash | Idempotence, No rescan, Resumption, Recovery, Failover |
| Points only advance, and each is one moment on all shards | Monotonicity, Consistency, `sync` |
| Lag under 5 minutes at 40,000 changes/s; flags above the cap | Lag, No silent lag, Backlog cap, Protection of the primary |
| Cross-shard renames; a hot checkpoint | Consistency, Merging |

Other pages promise more:

| Page | Promise | Checked by |
|---|---|---|
| Failback | The source equals the tree. Unreplicated and excluded files survive. | Procedure `failback`; reading |
| Epochs | The first complete point after a copy or rollback equals the source. Held points do not change. | Procedure `adoption`; reading |
| Runbook | A copy of the repository opens only when complete. Added and retired servers cause no walk. | Procedures `seeding`, `servers` |
| Recovery | Hosts can be killed or paused. Every command resumes. | Procedure `hosts` |
| Deployment | An upgrade sends no data again. | Procedure `upgrade` |
| Architecture | Points stay exact while included files are searched, and when a job moves to a newer point. | A modified simulation, below |
| Holds, Maintenance, Deployment | Locks, automatic holds, the reserve, encryption | Only `make test` |

## Found by reading

Every fault lies between two features that no campaign combines: the procedures use no path rules, and
never follow a rollback with a copying failback.

| Fault | Effect | Fix |
|---|---|---|
| The rollback of a shard undoes the rename of a directory into an excluded path. | A **complete point lacked the files** below it on other shards. | A second pass searches the backup for included files without data. Walking each relinked directory would have missed one that is renamed again during the comparison. |
| A failback selects a point from before the rollback of a storage server. | Data versions were equal, so **the source kept the wrong stripes**. | A file whose chunks changed since that point is moved aside and copied. |
| A file is replicated and later excluded, and a failback removes its directory. | **The file was deleted**, although no restore returns it. | Exclusion is decided by the base's paths, and not by the absence of data. |
| The docs sent a former primary with a rolled-back server to `rsync --delete`. | **Unreplicated files were deleted.** | The command has `--backup-dir`. |
| A paused coordinator opens its plan after a promotion and a failback. | The first point lacked the jobs' output, which a mirror would then delete. | A plan names the number of failbacks. |
| A second failback command is paused until the first has ended. | It modified a source that was in use. | It reads the manifest again. One that is paused inside its pass is excluded only by the lock on the index. |
| `--from` names the mirror of a subtree. | If that was most of the tree, it replaced the root. | Refused |
| A server is rolled back between two passes. | Copying and `--no-copy` each referred to the other. | `--no-copy` is accepted. |
| `--no-copy` follows `promote --mirror`. | The mirror could never resume. | `--mirror-index` resumes it. |

The first three were reproduced on a cluster before their fix. The others follow from the code, and have
tests that were run only with it.

Reading found nothing in the threads of tasks, in moving jobs, or in added and retired servers. But trials upload
so little that senders rarely used threads, so `--rare-paths` now forces them, with random delays. No seed of the
simulation reaches a search of several windows either, because a page has 500,000 FIDs.

## Changes to the fault tests since 519421a

| Change | Judgment |
|---|---|
| Shards are compared by index instead of position. | As strict. It skips only a shard that one of two cuts lacks. |
| `pending_records` ignores the rows of unverified files. | Correct, and narrow: a lost tombstone exposes those rows. It does trust the manifest's list, but `consistency` still checks the files. |
| The suffix `#N` is removed from damaged keys. | As strict. With it, the key named no object. |
| The procedure `servers` counts reads on an idle shard, after its first bound had failed. | Stricter: it allows no read, instead of 10,000. |

## Limits that remain

These can cost data or a full comparison, and were not fixed:

- A rolled-back repository needs a full comparison. The source has cleared the records, and on Lustre it has released
  the bookmarks too.
- A virtual machine whose clock was stopped can write late into a shared restore. POSIX offers no fence.
- On Lustre, the rollback of an OST is not detected together with that of every MDT, or after `deregister`.
- With every sender down, nothing enforces the backlog cap.
- `fidsync exclude` names a FID, which a rolled-back shard can give to another file. Restores report that file as excluded.

## Campaigns

On one 32-core virtual machine. The procedures shared 9 of its cores.

| Procedure | Seeds | Runs | Result |
|---|---|---|---|
| `hosts`, `seeding`, `servers` | 31000 to 31003 | 12 | Passed |
| `upgrade` | 31000 to 31007 | 8 | Passed. In a first attempt, release 0.1 could not import its libraries. |
| `failback` | 31000 to 31023 | 24 | Seed 31016 failed (A). |
| `failback`, after that fix | 31016 to 31035 | 20 | Passed, with 546 kills |
| `adoption` | 8, 19, 25, and from 31000 | 13 | Seeds 31003 and 31005 hung (B), and the campaign was stopped. |
| `adoption`, after that fix | 31000 to 31023 | 24 | Seeds 31021 and 31023 failed (C). |
| `adoption`, after that fix | 31021 to 31023, 32000 to 32029 | 33 | Passed, with 538 kills |

- **A.** On a new source, a pass renamed a directory before it moved a client's file aside, so the file was kept under
  the wrong path. Only a former primary had collected such files first.
- **B.** The simulator's client retried the open of a name without an inode forever.
- **C.** A rolled-back shard forgot a link on another shard. A client later deleted the inode, no record named the
  other entry, and **complete points had an entry without an inode**. The position now lists the inodes that the
  comparison changed and that have several names. Looking up the links of every deleted inode would have been simpler,
  but would cost every window. A shard that is restored from a copy after the last cut can have the same
  effect. That case follows from the code, and is documented but not fixed.

The regression tests of A and C fail without their fixes.

The simulation ran 130 seeds from 50000, 51000 and 52000, modified to search 6 FIDs per page, to move jobs at random,
and to defer half of the calls inside tasks. The check that a point has exactly the configured rules was off, because
a search records the former ones too. There was no violation. The last 100 seeds had 288 pages and 174 moves.

A first trial of the lab profile, with `--rare-paths` on two overloaded cores (seed 31900), had no recovery point
within 120 s. Its second window was still storing the results of its 631 tasks at a steady rate.

[Testing](../../docs/testing.md#the-campaign) has the three campaigns of trials: 1,104 faults without a violation.

## The lab workload under faults

**This check failed.** Seed 35000 ran at 40,000 changes/s, with 8 shards, 8 storage servers, 4 senders and 4 receivers. Its
first round stopped a storage server, hung a backup disk, made files unreadable and damaged an object.

- It violated `recovery`: 21 partial points, up to 24 s apart, but no complete one within 120 s. The seed limits backfill jobs to
  2 s and the logs to 20,048 records, and the load began by creating 16 GB. Eight jobs were abandoned. Pending files fell
  steadily from 62,293 to 122, so this looks like those settings and not a stall, but no run has confirmed that.
- The volumes took 28 GB and the repository 24 GB, both in memory. The load was stopped after 86 s, and the trial was
  killed after 147 s. Its history violates no other promise, but the final `verify` and `restore` did not run.

At 14,675 changes/s the same seed passed, with 11 faults, including 4 stopped storage servers and 3 power losses of
source servers. That does not replace the failed run, which needs a machine with about 100 GB of disk.

## Not checked

- Faults on Lustre, on several machines, or on S3 outside `seeding` and `upgrade`; the outage test.
- Rollback or failback with random path rules. The fixes above have only scripted tests.
- Changes after 00fecd1 with the campaign of 1,000 faults. The procedures other than `adoption` preceded fix C.
