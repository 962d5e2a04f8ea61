# Lookups without rounds to other hosts

## Problem

On [separate machines](../measurements/window-steps-4-to-6.md), lookups were 85% of the inode tasks' time. The traces of the [run on 200 million files](../measurements/200-million-files.md)
have 830 `ReadCachedRanges` per second, at a median of 8 ms: about 390 per lookup worker and window. A run had one host, but spans the ranges of many owners, and each tier
took its own round. Each filter took another. `FindPredecessors` took 0.46 s at the median, and lookup workers reached 2.6 GiB.

Reading the code showed a further cause. A lookup of fewer than four ranges ignored the decoded level 0, and opened its hundreds of runs singly. Many chunk tasks have one file.

## Changes, and the gain of each

`benchmarks.cached_lookups --files 1000000 --ranges 60 --hosts 3 --workers 1 --windows 3`, with every answer checked. It ran on 4 cores of a machine whose load average was 50 to 100,
so **the counts are reliable and the times are only a guide**. Each figure is one run's median per window, and each row includes those above it. The runs were in no fixed order, and are fewer than three.

| Version | `LookupInodes`: remote reads; CPU (s) | `HashRanges` | `FindPredecessors` | Memory (MiB) |
|---|---|---|---|---|
| Before (b17e983), two runs | 48, 60; 1.67, 2.02 | 88, 326; 4.91, 7.31 | 56, 151; 3.57, 6.49 | 1,032, 1,001 |
| All tiers at once, level 0 for small lookups, predecessors from blocks (07cf758) | 7; 1.87 | 35; 2.97 | 51; 2.74 | 849 |
| Local copies (6952923) | 0; 1.68 | 0; 2.80 | 53; 2.98 | 823 |
| Fewer Polars queries (df9b433) | 0; 1.61 | 0; 2.30 | 36; 1.97 | 858 |
| Arrow's system allocator, and the changes to the start (d1f0502), two runs | 0, 0; 1.46, 1.49 | 0, 0; 2.25, 2.25 | 92, 101; 2.79, 2.30 | 634, 588 |
| Only the first matching tier (bf7773e) | 0; 1.23 | 0; 2.36 | 77; 2.17 | 590 |

The cost is that each host stores the upper levels: all three had 200 to 230 MiB, where they had had 8 to 220. I do not know why `FindPredecessors` read more in the last two rows.
It is the only lookup that still reads remotely, mostly row groups of level 0.

**Reading all tiers at once was a wrong guess for CPU time.** A file that changes often is in every tier. In the window after a compaction of level 0, which here is also the first after
a restart, inode lookups took 5.1 to 5.9 s of CPU time, against 3.3 and 4.6 before. A large lookup now reads each file's first matching tier, and the rest in a second round if necessary: 3.7 s.

The fixed cost of a batch matters more than its size. One thread on a directory, with 3 million files, in one run each:

| CPU time (ms) | Before | df9b433 |
|---|---|---|
| 70 inodes; 1,500 | 38; 112 | 18; 99 |
| Hashes of 1 file; 30 | 28; 44 | 14; 18 |
| 4 predecessors | 39 | 18 |
| Loading two windows of 100,000 rows of two tables | 396 | 341 |

That loading is now the largest cost, because each lookup worker repeats it for each window. Two thirds of it is Parquet decoding.

## Options

| Option | Why not |
|---|---|
| Copy a run after some remote reads | The first window after each compaction would pay, and compaction's own reads would cause copies. The manifest already says which runs a host needs. |
| Cache segments of runs | It needs a file or an index entry for each. Only the upper levels span many ranges, and they are small. Copies are bounded at 4 GiB, upper levels first. |
| Ownership that follows the bounds of runs | Level 1 spans all owners under any bounds. |
| Tail extents with the inode row | Other tasks need them, on other senders. |
| Decode level 0 once per host, into shared memory | Estimated at 0.35 cores for the site. Plaintext would leave the process. |

None of these was built.

## Memory

Six caches had bounds that added up to 1.8 GiB. They now share one LRU order and 768 MiB, beside 48 MiB of row groups. No run filled that cache,
so about 1.4 GiB for a lookup worker is a calculation: 590 MiB as measured, plus the bound.

Three further changes follow from reading the code, and their gain is not measured:
- A process could hold 16 runs of 64 MiB for transfer to other hosts. It now holds two large ones.
- The maintenance process knew no workers, so its runs passed through the main processes of the other hosts.
- Runs of `entries` went to the host of their first directory's range. They are now spread by key. The ranges themselves remain uneven: 200 million dense files have only 12.

## Start

After the power loss, `LookupInodes` took 4 s at the median. A lookup worker now loads the newest pages and level 0 when it starts, and a lookup reads all its indexes and filters in one round.
In the benchmark's window after a restart, the three kinds of lookup took 3.4 s together, against 5.1 and 9.9 s.

A reboot also empties the page cache. With `POSIX_FADV_WILLNEED`, 1,500 scattered blocks took 34, 30 and 28 ms from a virtual disk, against 294, 289 and 314 ms.
