# Checking partial points, backfill and damage

## Problem

The checker of 0.1 read each point once, through the product's query code, and knew only complete
points. With backfill, a point changes after its publication, rows arrive out of point order, and a
wrong order of versions would be the same mistake in the writer and the reader. A cluster also cannot
reproduce an interleaving. The model that extended the checker wrote none of the product code.

## Decisions

**A second reading of the tables.** `tables.py` resolves versions in plain Python from whole Parquet
files. That is too slow beside a background load, where the product's `View` remains the reader.

**Omissions mask the model.** The reader marks each path as exact, pending, excluded or damaged, and
the same marks are applied to the model's states before the comparison of 0.1. Separate checks then
judge whether each mark is allowed: none pending in a complete point, excluded only by a rule, damaged
only after a fault destroyed every copy.

**The real coordinator in the property test.** Calling `replicate_window` and `BackfillJob` directly
would have left out clears, snapshots, the supervision of jobs and `sync`, and so rules 4 and 11. The
test instead runs `Coordinator` as coroutines on a virtual clock. A seed of 80 steps costs about 4 s of
CPU, nearly all of it in Polars calls and in reading points again. There is no shrinking.

**Scripts for planted bugs.** The first version searched random seeds for each bug. On a busy 2-core
machine, rule 1 took 46 s, rule 5 took 27 s, and rules 4 and 6 were not found in 60 s. Short scripts
now reach each situation, and also run without a bug as a control. This shows that the few seeds of
`make test` would miss a rare bug; run hundreds after a change to windows or backfill.

**Replaced bug.** The source now lists the files whose data changed, so ignoring only its open files
should be harmless. The planted bug ignores both lists.

**Changed limits.** The snapshot bound rose by one, for the job's snapshot. Lost records no longer
excuse a read of the idle subtree; the repair of a lost object that held its rows does.

## Product bugs found

| Found by | Bug |
|---|---|
| Seed 1 of the simulation, without faults | A small file that was to be replaced whole had no lookup. If the budget then deferred it, its old extents stayed live beside the new one, in a complete point. |
| Seeds 1014, 1243 and 1319 | Pending data prevented a log's first clear, so a `utime` stayed unlogged, and a partial point had the old time. A script now reproduces it. |
| Seeds 1035, 1052, 1067 and 1225 | A pending file that became excluded was still copied. A script now reproduces it. |
| Campaign, seed 20008 | `status` was `ok` although the manifest recorded damage to the newest point. That build preceded the `damaged` state. |
| Campaign, seed 23002 | The walk of newly included subtrees advanced one level per window, and never caught up with renames. No point was complete for 120 s. |
| Campaign, seed 25001 | A mirror did not follow the repair of a lost run. |
| Campaign, seeds 25004 and 25015 | After the loss of an `inodes` run, the chunks of an inode without a name remained. |
| Campaign, seeds 25006, 25009 and 25011; the trial of `make test` | `verify` rejected an excluded inode that a shard's disk copy had left without a name. |

Those last three are from the first campaign for 1,000 faults, seeds 25000 to 25019 on 32 cores, in
which 14 of 20 trials passed. After the fixes, the same seeds had 1,014 faults and one violation, of
durability, in seed 25009. Its history shows both fsyncs of a repeated write. The collector had unlinked
the first temporary file, so the probe recorded its name with the kernel's suffix ` (deleted)`.

The next run had the stricter checks below, and 31% more operations. Twenty clusters and two benchmarks
put a load of about 300 on 32 cores, and 14 trials exceeded their total time limit, most of them in the final
checks. Their histories had no other violation, except clients that the timeout had closed. The limit is
unchanged; we gave each cluster twice the cores instead. Ten trials of 100 faults then passed. Two of their
594 rounds took over 10 s to a new point.

## What the simulation missed

A review of the window code by another model found eight defects that random seeds had not. The
in-memory source was too convenient: writes appeared in the metadata servers' list of changes, only
`read_data` could fail, and extents never included holes. It now has all three behaviours. Most of the
defects also needed two faults at once, or a file older than the write-back interval, which a random
run of a few virtual seconds never has. Each is now a script.

## Mistakes in the checker

- The idle subtree was seconds old, so a stopped storage server rightly made its files pending, which
  counted as a rescan. It now has the times of the previous day.
- The simulated client aborted an action at a write to a stopped server, and later created the same
  name twice. It now skips only that write.
- The first campaign on 32 cores reported 157 violations of durability, and the second one more. The
  trial's own process now writes to the repository: its mirror commits a hold, and its reader creates
  `pins/` and the second copy of an interrupted commit. It had no probes, and now has them.
- The repair of a lost `entries` run reads the inodes that it names, which counted as a rescan.
- Late in a run of the whole suite on a saturated machine, client operations took 8.3 s on a healthy
  source. The servers took a cut in 0.1 s meanwhile, and the trial's own process recorded nothing for
  6.8 s. The guess is a garbage collection over the objects of earlier tests, which a trial now freezes.
  The limit is unchanged.

## Checks that had become weaker

Another model compared these tests with those of 0.1. It accepted the job's extra snapshot and the
day-old idle subtree, and found six losses of strictness, all since reversed:

- `sync` could return before the reply that confirmed its point.
- The loss of any object skipped the full `verify`, and the reads of older points through `View`.
- A lost pack excused reads of the whole idle subtree. A lost run still does, if it overlaps that subtree.
- Appends had diluted the actions of the existing clients. They now have their own.
- A round of the short trial had three faults, not two, so fewer rounds qualified for the failover check.
- No planted bug showed that the cluster's probes detect an early clear, and four asserted no message.

## The 73 s of release 0.1

That figure is the maximum point age of seeds 12300 to 12303 on MinIO, while two other campaigns
shared the machine and its disk. Seed 12300 alone, on 0.1 with a directory repository, had a maximum of
8.4 s in 20 faults. The age includes the faults themselves; 40% of the rounds are followed by the next
without a recovery; and 0.1 published no point during a walk, which trials limit to as few as 60 inodes
per window. A walk of that size takes about 20 windows, and a window takes 3 s on a saturated machine:
initial sync took 66 s in one trial of 0.2 under those conditions. Two runs of 0.1 on MinIO, on four contended cores,
then exchanged the commits and the seeds. The commit before the rise (1997b5c) reached 101.8 s with seeds
12300 to 12303. The one after it (fd95277) reached 65.6 s with seeds 11300 to 11303, which had given 16.6 s
on a machine of their own; two of these trials timed out. Both maxima were the full walk after
`deregister_consumer`, with 6.4 and 2.0 s of faults. In the first, five windows took 12 to 27 s each.
Without a walk, the maxima were 47.0 and 39.6 s. So the rise needs no change of the code: contention
and a walk reproduce it on both commits. The original histories were not kept. The report now
describes its longest intervals, and gives the time from the end of faults separately.
