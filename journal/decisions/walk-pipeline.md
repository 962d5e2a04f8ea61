# A full walk is a pipeline, and the initial sync avoids lookups

## Problem

The initial sync of 2 million base files ran at 52,000 files/s on 32 cores, with 2.7 cores busy in senders and
receivers together. On 6 shared cores, 4 million ran at 18,000/s. There were four causes:

| Cause | Evidence, from the run on 6 cores (219 s) |
|---|---|
| The coordinator checked the links of every listed inode, one request at a time. | `CheckLinks` 82 s, `CheckLinkCounts` 42 s |
| Each inode was looked up. A walk's FIDs lie between stored ones, and level 0 has no filters, so a lookup decoded most of level 0. | `LookupInodes` took half of each inode task, 560 ms |
| Each reduce task scanned the base for entries of directories that had none. | `ReduceTask` 656 ms for 34,000 rows |
| Three barriers per level, and a window ended after 3 s or 2 million inodes. | 1.6 of 6 cores busy |

## Result

`python -m benchmarks.initial_sync --senders 4 --receivers 4 --workers 4 --directory /dev/shm`, on 32 cores (AMD EPYC) with 8 metadata
and 4 storage servers on the same machine. Each row is one run with a new seed. They are not alternating repeats.

| Commit | Files | Files/s | By part of the run | Largest process | Verified |
|---|---|---|---|---|---|
| e60a7f4 (before) | 2 million | 52,000 | 56,000; 51,000 | 618 MiB | No |
| aa99b25 | 50 million | 921,000 | 1.11; 1.10 million; a last small window at 72,000 | 1,320 MiB | Yes, in 273 s |
| aa99b25 | 50 million | 1,309,000 | 1.32; 1.37 million | 1,311 MiB | No |
| aa99b25 | 120 million | 1,227,000 | 1.17; 1.44; 1.22 million | 1,368 MiB | No |
| 9b7fe3d, 2 senders and 2 receivers with default workers | 30 million | 302,000 | 307,000; 328,000; 299,000 | 1,424 MiB | No |
| 9b7fe3d, 6 senders and 6 receivers with 3 workers, S3 with 100 ms | 25 million | 716,000 | 0.67; 1.07 million; a last small window | 1,492 MiB | No |

The verified run had the slow reduce tasks of the second wrong guess below, which were fixed afterwards.

### Where the time goes

In the run of 120 million, senders used 7.4 µs of CPU per file, receivers 8.7 and the simulator with the link 1.8. Those 17.9 µs allow
1.8 million files/s on 32 cores, so the run took 1.5 times that limit, with 22 cores busy. Inode tasks ran for 93% of the time, and cuts and
publications took 2%. The first 9 to 12 s are slower, because the top of the tree has its largest directories, and one task lists each.
The distribution of finish times among processes was not measured.

In one thread on loaded cores, a file costs 2.4 µs in the list task, 3.4 in the reduce task, 8.1 in the inode task (2.3 of them
for its hash), and 10 for one merge of its four rows.

**Compaction is the limit that remains.** A receiver has one maintenance process, which merges level 0 for about 125,000 files/s. Four of them
fell behind: level 0 reached 4,566 runs in the run of 120 million. The walk's rate did not fall, because it no longer
reads those runs' rows. Lookups after the sync are slower until the merges have caught up, which was not measured.

## What each change gains

Each row removes one change from aa99b25: 10 million files, 6 shared cores, one sender and one receiver with 4 workers, one run each, not verified.

| Without | Files/s | Mean request |
|---|---|---|
| Nothing (first and last run) | 174,000; 199,000 | `LookupInodes` 38 and 34 ms; `ReduceTask` 1,239 and 854 ms |
| Sending small files without a lookup | 83,000, falling from 138,000 to 49,000 | `LookupInodes` 6,043 ms |
| The check of links in the list task, so that link tasks check all | Under 60,000: stopped after 170 s | |
| The pipeline, with the two above, so that only link tasks and the FID sets remain | Under 60,000: stopped after 170 s | |
| The FID sets of runs | 183,000 | `LookupInodes` 67 ms; `ReduceTask` 1,213 ms |
| Nothing, after the exact search of small runs and a merge with other work | 228,000 | `LookupInodes` 24 ms; `ReduceTask` 324 ms |

The gain of link tasks alone, and that of the pipeline alone, were not separated.

## Options that were not taken

| Option | Finding |
|---|---|
| One task that lists directories and copies their children | Not built. Hard links need one queue per window, and a directory of 3 million entries must be divided. |
| A set of all stored FIDs in the resume position | Not built. It would be rewritten in each window, and has 250 MB to 4 GB at 2 billion files. |
| Inferring from a missing inode row that a directory has no entries | Not built. An unreadable inode or a lost run breaks that, and the error would keep deleted files. |
| Reading a merge's next batch while it writes the last (`experiments/compaction_read_ahead.patch`) | On S3 with 100 ms, write amplification at the end was 1.198 against 1.186, so no more was merged. The largest process had 2,618 against 1,492 MiB; which one was not recorded. Reverted. |
| Flushing level 1 in the order of keys, not of age | In a model of the policy, a row of 7 windows of 30 runs is merged 1.6 times and moved 1.7 times, against 3.3 and 0.4. With 66 windows it is 5.3 and 2.0, against 7.8 and 1.2. A move still encodes its run, so the gain is at most 20%. |

## Wrong guesses

- With only directories left to look up, lookups seemed negligible. They still grew to between 0.5 and 1.1 s at 50 million files, because the row groups of a
  sparse run enclose the sequences of directories. Runs of `inodes` in level 0 therefore got FID sets too: 140 to 290 ms.
- Runs below 16,384 rows seemed too small to need a FID set. One such run counted as having every directory, so each reduce task scanned all runs again.
- Saved task results seemed harmless. The pipeline's tasks depend on timing, so no successor finds them, and one thread would have needed minutes per window to store them on S3 (computed, not observed).

## Limits

- Only the initial sync avoids lookups. A later full comparison uses the pipeline, but looks up every inode. Its rate was not measured.
- A child that the share leaves in the queue is read in a later window. If its inode is absent, that window lists its directory again.
  The name stays only if that window has already listed the directory, cannot list it, or if the base has a row of the inode.
- A change waits for the end of its window. During an initial sync on 3 shared cores, `sync --path` for a priority path took 85 s: two windows of
  30 s, and their queued inodes. A waiting request now ends the share after one budget, and it took 26 s. Each is one run.
