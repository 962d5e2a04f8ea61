# A detector of mass changes that keeps up

## Problem

In the [run on 64 shards](../measurements/small-files-on-64-shards.md), the passes of the leader's retention task diverged, and no alert reported it. Its spans show why:

| Pass (s) | Its thread's CPU time (s) | Ranges read through the cache | Of those, from other receivers | Waiting for the store (s) | Time per range (µs) |
|---|---|---|---|---|---|
| 3.2 | 1.7 | 65,000 | 3% | 0.1 | 49 |
| 40.8 | 14.5 | 385,000 | 20% | 20.9 | 106 |
| 55.4 | 18.8 | 463,000 | 25% | 24.3 | 120 |
| 90.0 | 28.8 | 641,000 | 27% | 28.5 | 140 |
| 204.9 | 61.6 | 1,179,000 | 39% | 76.4 | 174 |

Only block lookups read so many ranges. The detector looked up one changed inode in 16 in the base, to learn whether the file was old, and none was. Once a pass was late, its base had been
compacted into runs that other receivers cache, so each lookup cost more. The spans do not name functions, but a local profile agrees: with 24 windows, those lookups took about half of a pass, and the scan a seventh.

The code had four further faults, which that run need not have met:

- A scan started again whenever one of its runs was collected, so a long one could never end. The sample of deleted files, which also precedes pruning, had the same scan.
- A scan read its runs in turn, and a large window has about 175.
- Each step of 64 windows had its own scan, which reads a whole table once compaction has merged the windows. Nothing was pruned before the last step.
- With `paths.exclude`, the inode of every new entry was looked up, without sampling.

## Options

| Option | Result |
|---|---|
| A sparser sample at high rates | Not built. It would miss the loss of 500 old files. |
| A set of the recent FIDs in memory | Not built. It is empty after each change of leader, when the lag is largest. |
| Senders report the old files that changed | Not built. It changes the protocol, and trusts a primary site that may be compromised. |
| The least `mtime_ns` of each row group | Chosen. Parquet's statistics hold it, so the format is unchanged. |

A FID is looked up only if it is in the sparse sample for files of any age, or if a row group around it may have an old file. Where 32 FIDs share such a group, two of its columns are read instead.
That also covers the runs of earlier releases. For exclusions, the FID sets of the `entries` runs tell which FIDs can be directories.

A scan now reads 8 runs at once, and continues at its last FID in a newer manifest. A pass is one step of up to 1,024 windows or 256 million rows, and stores the cursor after each comparison.
While further steps remain, pruning spares the last 10 minutes before the cursor and the bases of all counters. A separate task reports a lag of over 10 minutes.

## Measurements

`python -m benchmarks.mass_changes`, with cold caches, a directory in memory and one core of a busy machine. Old and new code ran alternately, three times each.
The times are the CPU seconds of a pass without its subtree comparisons, which are unchanged and took 0.4 to 1.7 s. The counters were equal in every pair.

| Files; changed inodes per window | Windows in the pass | Inode lookups: before; after | Before (s) | After (s) |
|---|---|---|---|---|
| 8 million; 1.6 million | 1 | 106,391; 6,507 | 5.2, 6.2, 6.3 | 1.9, 3.0, 3.2 |
| The same | 4 | 352,624; 7,364 | 6.5, 9.8, 10.0 | 2.8, 3.9, 3.9 |
| The same | 8 | 587,290; 8,030 | 6.7, 9.7, 10.3 | 3.3, 4.9, 5.1 |
| 2 million; 400,000 | 1 | 31,120; 6,335 | 1.1, 1.3, 1.9 | 0.7, 0.8, 1.2 |
| The same | 24 | 397,627; 17,025 | 4.8, 4.8, 8.2 | 3.1, 3.1, 3.3 |
| The same, with a pattern | 1 | 151,495; 6,512 | 2.2, 3.8, 4.0 | 0.8, 1.5, 1.5 |
| The same, 2% of the initial files old | 1 | 35,830; 12,149 | 1.1, 1.2, 2.0 | 1.1, 1.4, 1.7 |
| The same, all initial files old | 1 | 44,658; 32,724 | 1.6, 2.8, 3.1 | 1.7, 2.7, 3.2 |

These gains are those of the statistics and the FID sets alone. A local lookup costs 10 to 40 µs, so the divergence itself does not occur here, and the concurrent reads cannot gain anything.
Neither was measured on separate machines. Most of the remaining time decodes the row groups of level 0 for the sparse sample. The scan takes 0.3 µs per row.

The peak was 805 MiB. The sample alone, fed with synthetic FIDs, took 334 MiB for one window of 800 million changed inodes, 618 MiB for one of 2 billion, and 353 MiB for a full step.
No repository of that size was examined.

## What remains

- Changes of old files still cost a lookup for one in 16. At the cost of that run's last pass, the leader would fall behind above about 90,000 of them per second.
- With `paths.exclude`, each comparison decodes all changed entries, and looks them up if its base is partial.
- Pruning frees rows only when their run is merged, or rewritten at 50,000 rows/s per table. So a table shrinks long after such a load.

## Two other observations of that run

**Level 1 kept about 650,000 rows of each table.** A merge of that level needs four runs. Later windows had over a million rows, so their merges skipped it, and the rewrite after pruning
was not due. At most three runs can wait like that, so nothing was changed.

**Commits were slower after the former leader's return.** So were the store's writes, on all receivers together. At least two of the last 16 plans before the fault had taken 2 s or more too, and only 6 were opened after it.
The traces therefore do not show that the return was the cause, and nothing was changed.

| Interval | Store write: median; 90%; p99 (ms) | `OpenPlan`: median; maximum (ms) |
|---|---|---|
| Before the faults | 44; 250; 917 | 386; 2,828 |
| With the second leader | 37; 177; 500 | Not recorded |
| After the return | 57; 420; 3,668 | 1,682; 4,000 |
