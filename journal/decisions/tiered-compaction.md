# Runs are merged with others of their density

## Problem

The initial sync of [200 million files](../measurements/200-million-files.md) left 7,600 runs in level 0, and eight minutes later level 1 still had 60% of the rows.
The policy was [leveled](compaction.md): every row passed through a level 2 of 8 million rows, which had at most 8 key ranges, and was then rewritten with the denser runs of each level below.
A host ran two merges, at about 280,000 rows/s each. A walk at 1 million files/s adds 4 million rows/s.

## What was built

| Change | Effect |
|---|---|
| Overlapping runs of one level are merged with each other, and a run's level follows from its density. | A row is rewritten once per factor of 4. A window of a walk goes from level 0 straight to about level 4. |
| Outputs are split at the FIDs with the most trailing zero bits, chosen from the inputs' row groups. | Runs of independent merges nest, and dense ones lie within one owner's range. |
| A merge process with two threads for each 4 workers | 6 merges on a host of 8 cores, in place of 2 |
| The deep run drives the reclaiming of space, and takes the runs above it as inputs. | Nothing descends on its own, so no sparse run can make one merge of a whole level. |
| Arrow uses the system's allocator, with one arena. | Less memory on S3 |
| The collector and the scrub read the bases of open writers in one round, and heartbeats are read outside the commit. | With about 100 claims, one would end during reads in turn, and the pass would start again. Found by reading, not observed. |
| Up to 8 inode tasks of a walk divide one FID range by storage server. | Up to 8 times fewer calls per task |

The format is unchanged, and the version filter never depended on the choice of inputs. A repository of the former policy is one whose levels happen not to overlap.

## The model at 2 billion files

`python -m experiments.compaction_levels --settles` runs the real policy and splitting on one table, with one key for 1,024 rows. The walk has 1 million files/s in random FID order.
Then follow 20 minutes at each load, in which 15% of the rows have random old keys. No version is dropped, a merge takes 280,000 rows/s, and the store has no limit.
16 hosts give each of four tables 8 merges at a time without merge processes, and 24 with them. Each row is one seeded run. WA is rows written per published row.

| Policy; merges | Idle after the sync (s) | WA of the sync | Runs per lookup, 60 s; 180 s after it | 40,000/s: WA; runs; tiers | 400,000/s: the same |
|---|---|---|---|---|---|
| Leveled; 8 (before) | 8,090 | 11.0 | 90; 88 | 23.4; 12.9; 10.1 | 6.8; 39; 36, and falling behind |
| Leveled; 24 | 1,960 | 11.0 | 62; 58 | 22.8; 10.8; 9.8 | 11.9; 12.8; 12.8 |
| Tiered; 8 | 920 | 4.0 | 16.5; 10.4 | 4.9; 10.0; 7.7 | 4.6; 12.9; 6.8 |
| **Tiered; 24** | 200 | 4.1 | 7.9; 4.7 | 5.7; 11.1; 8.0 | 5.1; 13.2; 6.7 |
| The same, split by size alone | 280 | 4.7 | 8.3; 5.6 | 5.1; 10.4; 8.0 | 6.4; 13.7; 6.9 |
| The same, merging at 4 overlaps during the sync, not 6 | 180 or less | 5.0 | 6.7; 4.8 | | |
| The same, at 8 | 210 | 3.9 | 10.5; 5.2 | | |

"Runs per lookup" counts the runs whose bounds enclose a FID, before their filters. Under load, 3 to 5 of them are in levels 0 and 1. At the moment when the sync ends, its last two windows
are still in level 0, and the count is 82. With the nested splits, 89% of the rows are in runs of one range, against 47%. A prune of everything writes each row 1.3 to 1.9 times.

The WA of 20 minutes is no equilibrium: the deep merges of either policy are rarer than that.

## Real runs

`python -m benchmarks.initial_sync --base-files 4000000 --senders 1 --receivers 2 --workers 4 --delay 0.01 --compaction-seconds 300`, with `RUN_ROWS` divided by 32 so that deep merges occur.
All processes and MinIO shared 4 cores. One run each, both fully verified.

| | Leveled | Tiered |
|---|---|---|
| Files/s | 81,000 | 57,000 |
| Rows merged, of 16 million; maintenance CPU (s) | 14.9 million; 62 | 35.9 million; 166 |
| Idle after the sync (s) | 29 | 39 |
| Then: runs in level 0; runs per lookup | 293; 14.8 | 2; 3.1 |

The former policy stopped with its last window in level 0, where one commit of under 128 runs waited for the next. **Where no core is idle, the merges slow the sync**, despite their niceness.

On 32 cores (AMD EPYC), with the real limits: `--base-files 20000000 --senders 3 --receivers 3 --workers 8 --storage-nodes 64 --delay 0.01 --compaction-seconds 25`.
The versions alternated, each run had a new seed, and a sample of 0.2% was verified against the source.

| | Before | After |
|---|---|---|
| Files/s | 655,000; 933,000; 963,000 | 829,000; 724,000; 829,000 |
| Windows | 3; 2; 2 | 3; 3; 3 |
| `ReadObjects` and `ReadData` per inode task | 159; 154; 153 | 45; 43; 39 |
| CPU of the storage servers; of the senders (s) | 63, 57, 56; 274, 204, 195 | 31, 32, 30; 194, 191, 192 |
| `LookupInodes`: calls; mean (ms) | 591, 561, 651; 157, 55, 68 | 1,082, 1,081, 936; 383, 159, 471 |
| Runs in level 0 when the sync ended | 1,861; 1,888; 2,041 | 1,399; 1,223; 1,554 |
| The same, 25 s later or when idle | 700; 314; 622 | 242; 305; 140 |
| Runs per lookup then | 26; 38; 32 | 63; 20; 50 |
| Bytes written per published byte by then | 2.1; 2.5; 2.4 | 3.6; 3.9; 3.7 |
| Largest maintenance or merge process (MiB) | 1,561; 1,538; 1,668 | 1,014; 1,186; 1,257 |

**The sync did not get faster**: its median fell by 11%, within the former range. A small third window cost 3 to 6 s in each new run, and the two large ones reached 0.92 to 1.06 million files/s, against 0.77 to 1.29.
Merges wrote about twice as much in the same time, but only one run had ended them after 25 s. At this size, a row is merged once, so the run shows the merge processes and not the policy.

Dividing by server has a price. A task's range is 8 times as wide, so more runs of level 0 overlap, and its directories have more owners. Their lookups were 3 to 7 times as slow; which of the changes caused that was not separated.


### Ordinary windows

`python -m benchmarks.repository_scale --rows 24000000 --windows 150 --windows-per-second 1.5 --nodes 2` has no merge processes. It published 150,000 rows/s into 8 million files, on 4 busy cores.
One verified run each. The new version also had a new read path.

| | Leveled | Tiered |
|---|---|---|
| Merges per published row | 5.6 | 2.7 |
| Published rows per CPU-second of maintenance | 50,000 | 97,000 |
| Idle after the last window (s) | 73 | 25 |
| Peak memory (MiB) | 821 | 770 |
| Then: first lookup of a process; one window's inodes; 500 scattered ones (ms) | 22; 355; 38 | 90; 643; 43 |

A second pair had the same read path, and ran at the same time on two cores each: 4 million files, and 96 windows at 100,000 rows/s.

| | Leveled | Tiered, in three runs |
|---|---|---|
| Merges per published row | 2.6 | 3.8 in each |
| Published rows per CPU-second of maintenance | 105,000 | 72,000; 75,000; 76,000 |
| First lookup; one window's inodes; 500 scattered ones (ms) | 98; 492; 43 | 25 to 74; 473 to 529; 32 to 42 |

So the policy did not slow the lookups. But **on this small table it merged more**. Both runs are short, and one merge of the whole table is about 0.7 per published row, so neither pair shows an equilibrium.

## Memory

Four threads of one process merged level 0 of 10 million files on MinIO for 15 s. One run each, on 4 shared cores.

| Allocators | Peak (MiB) | System time (s) |
|---|---|---|
| Defaults | 1,953, and 2,595 after 79 s | 11.4 |
| One arena in glibc | 1,995 | 10.0 |
| And Arrow on that allocator (chosen) | 1,205; 1,276 | 6.2; 7.0 |
| And one arena in Polars' jemalloc | 1,129 | 5.8 |

Row groups are decoded in the store's 32 threads, and Arrow's mimalloc keeps free pages for each. A process now runs only two merges.

## Options that were not taken

| Option | Finding |
|---|---|
| Walk runs that are disjoint by FID, and are moved without a rewrite | Not built. A walk finds FIDs in the order of directories, so its windows overlap everywhere. Reading inodes in FID order needs all listings first, but only an inode tells a directory from a file. It would not sort `parents`, and each run needs one rewrite for its lookup blocks anyway. |
| Two more threads in the maintenance process | Built first. Four threads reached 2.4 cores and 650,000 rows/s, held the GIL for half of the time, and left too little of 2 GiB for the leader's caches. |
| Levels that count merges | Not built. A sparse run that meets the dense runs of a walk would rise with them, one level per merge. |
| Splitting every output at the owners' ranges | Not built. A sparse layer would become 500 tiny runs, each with its existence check. |
| Merging the deep levels down to one run per key when idle | Not built. It costs one more pass over all rows, beside the first hour of load. The rotation that reclaims space has that effect later. |

## The cost of a merge

A row costs 3.1 to 3.7 µs of CPU on these shared cores: Parquet's writer 23%, its reader 13%, the lookup blocks 25%, the filter 10%, and sorting 4%. No part dominates, and **merges did not get measurably faster**.

| Attempt | Result |
|---|---|
| One Parquet write batch per row group (kept) | 0 to 17% of that writer, by table, in one noisy run |
| Byte-stream split, or plain integers | Equal, or slower |
| Encoding lookup blocks in slices that fit the CPU's cache | Equal at 32,768 rows, and 30 to 55% slower at 8,192 |

Each merge also writes 153 bytes per file, twice. At 1 million files/s, the 2.6 merges per row until the sync's end are therefore **800 MB/s to the store**, which the model does not limit.
If the store or the cores are slower, more runs overlap when a merge starts, and WA falls: with 8 merges, it was 3.0 at the sync's end.

## Wrong guesses

- I expected more concurrency to repair the leveled policy. With three times the merges, it still needed half an hour.
- I expected tiers to cost lookups. The leveled policy's level 1 kept so many runs that both enclose a FID about equally often.
- The memory was taken for the caches. Merges alone reproduced 2.6 GiB.
