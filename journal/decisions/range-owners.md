# Range owners

## Problem

Any lookup worker served any FID, so each needed the indexes and filters of the whole `inodes` table: about 8 GB at 2 billion files, against caches of 768 MiB.
Five of six block reads went to another host, through its main process. On [separate machines](../measurements/window-on-separate-machines.md), `LookupInodes` took 0.8 s.

## What was built

A range is 128 FID sequences. Rendezvous hashing over the members' names gives it one lookup worker, and the key of a compacted run names the range of its first FID,
so that the same host caches it. No map is stored or sent. A task divides `LookupInodes`, `HashRanges` and `LookupLinks` among the owners.

| Option | Why not |
|---|---|
| 256 ranges with bounds from the deepest level, at which compaction splits | The bounds must reach every task and change as the table grows. Splitting level 2 would turn 8 runs into 256, each with its existence check. |
| A second owner that keeps a copy | Twice the disk and the pushes. The next in rank reads from the store instead. Its cost after a failure is not measured. |
| The host of a run searches it for the caller | 13 tiers in sequence, each with calls to all hosts |
| Tail extents in the reply of `LookupInodes` | Few files need them, and their chunk tasks are not the last ones. |

## Three attempts on 56 machines

Each ran the lab workload on 400 storage servers; [the measurements](../measurements/window-steps-4-to-6.md) have the set-up.

| Version | `LookupInodes`: calls per task; median (s) | Inode task (s) | Receivers' cores |
|---|---|---|---|
| Before | 1; 0.8 | 3.9 | 6.3 |
| Owners, with inode tasks still by FID range (c2353f9, 3 million files) | 8; 0.25, and 2.0 at p90 | 4.3 | 6.3 |
| With inode tasks by server (9a1cea8; not verified) | 18; 2.2 | 6.2 | 9.7 |
| With combined lookups (489d3c7) | 18; 0.23 | 2.5 | 6.0 |

**The second attempt was the worst, and I had predicted 10 ms per call.** The receivers' totals imply over 100 ms of CPU time for each. Three causes added up:
- Eight tasks interleave their FIDs, so each decoded the same blocks.
- 24 threads per worker passed the GIL every 0.2 ms, and each Polars call handed it over again.
- I had assumed dense sequences, and so about 8 ranges at 10 million files. The load's clients had filled 291 ranges with about 40,000 inodes each.

An owner now executes the requests that wait as one, in at most two threads. That removes the first two causes.

**The third remains.** Where sequences are sparse, a run spans about 25 ranges, and every worker still loads its index. The simulator's base is dense, as is a Lustre file system whose
clients stay mounted. If a large, sparse table shows it, the ranges must follow the run bounds after all.

## Loading the base

The small runs of the last window are decoded by every lookup worker, which takes 0.8 s each. Their cache held three windows, and level 0 up to eight, so a lookup could evict each tier
before its next use. The cache now has 384 MiB, level 0 is merged from 400,000 rows on, and the coordinator sends `LoadBase` after a publication. Sending it with the scan
was tried first, and left it on the critical path. These were not timed separately.

Lookups that have no owner, and uploads, go to the least loaded process as before. Ties are no longer broken at random, but by the caller's index: 24 random choices among 18
processes give some three calls.
