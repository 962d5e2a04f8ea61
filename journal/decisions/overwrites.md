# Overwrites: patches, and lookup blocks without history

## Problem

Earlier benchmarks kept points for a minute. With the default hour, two workloads failed:

- 30 files that get a record and a 4-byte header update each second stored 49 bytes per byte on the link
  after 215 s (1,798 MB for 37). A window wrote every row of a changed block again, so each point had its own
  set of adjacent rows, and coalescing gave each set its own copy of the data.
- The tenth of ten equal windows of 50,000 scattered writes took 6.4 to 8.6 times as long as the first.

The first guess was that the second came from decoding old versions. That is only half of it: the rows of the
*present* also grow, by two per write, until a block has thousands. Any design that reads a block in
order to overwrite a part of it slows down, even with no history at all.

## Writing an overwrite

All timings ran on three cores of a machine whose other 29 were busy, and equal runs differ by a factor of 2.
The designs alternated, and every run was verified against the source.

| 50,000 writes of 256 bytes per window | First window, s | Tenth, s | Ratio | Receivers' CPU in the tenth, s |
|---|---|---|---|---|
| Write all rows of the block again (0.3) | 1.2, 1.3, 1.1 | 8.1, 11.0, 6.9 | 6.8, 8.6, 6.4 | 19.5, 13.5 in the last two |
| Divide only the touched rows, with lookup blocks without history (`experiments/split_extents.patch`) | 1.8, 0.9 | 9.5, 2.7 | 5.4, 3.0 | 16.0, 3.9 |
| **Patches: one row, and no lookup** | 1.0, 1.3, 0.8 | 2.2, 2.7, 1.4 | 2.2, 2.1, 1.9 | 2.4, 2.6, 1.4 |

These windows are not equal for the replicator. The simulator merges a write with a small extent before it,
and reports both as changed, so the link carries 17 MB in the first window and 93 to 96 MB in the tenth.
That is what remains of the ratio. The simulator was left as it is. `benchmarks.overwrites windows` places its
writes 2 KiB apart, so that the reports stay exact. In one run with 10,000 writes, the first, tenth and hundredth
window took 1.4, 1.7 and 0.7 s. The medians of each ten varied between 0.7 and 1.5 s with the machine's load, and did not rise.

Dividing rows needs no new format, but it writes three rows per overwrite, and it is unsafe beside coalescing:
a merged row can hide or overlap a divided one. That race was the reason for writing whole blocks. A patch
means the same bytes whatever compaction does to the rows below it, so the race is gone. Patches cost a
format feature, and an overlay in each read of a patched block.

Only a patch hides bytes by covering them. Letting every newer row do so would be simpler, but would
hide the overlaps by which `verify` and a rebuild recognize the rows that a lost run has exposed.

## Reading the present

`experiments/history_lookups.py` reads one block with 100 ranges that each point overwrites, with empty caches.

| Versions | Design | Present, ms | Old point, ms | Bytes per row |
|---|---|---|---|---|
| 100 | Skip superseded rows after decoding | 28 to 125 | 30 to 35 | 36 |
| 100 | **Omit them from the lookup blocks** | 13 to 21 | 32 to 56 | 17 |
| 3,600 | Skip | 774 to 1,043 | 578 to 1,031 | 35 |
| 3,600 | **Omit** | 15 to 25 | 602 to 823 | 16 |

A large run already had its rows twice, so the lookup blocks became the present and the row groups the
history. History in separate runs was not built. It would also spare merges and scans the history, but needs
a second tree in the compaction policy, and rows that move between the trees. A merge costs 3.5 µs per row.
A FID with fewer than 64 hidden rows keeps them in the blocks, so old points of ordinary files are read as before.

`fidsync restore` of the middle and the last point of 90 s of header updates took 3.9 and 4.5 s with 0.3 (53 points), and
4.7 and 5.4 s with patches (77 points), in one run each. After 600 s, on a calmer machine, it took 2.6 and 2.3 s.

## Coalescing and pruning

Rows that overlap within one interval between retained points are merged once that frees half as many bytes
as it writes. Superseded rows are never merged. After a prune, a run waits for an eighth of `keep_all_seconds`.
The rotation would otherwise start after the first hour and never stop, at 50,000 rows per second and table.

## Repositories that 0.3 has inflated

Converting a block's history to patches needs all its rows in one compaction. Replacing each superseded
copy with slices of the longest version of its key needs only that key, so that was built. The repository
above, written by 0.3, shrank from 1,716 to 62 MiB within 15 s of background maintenance, and its 207 points kept
their bytes. A copy stays until it is pruned if its key has no longer version with mostly the same bytes, or
if another run has rows of the same points.

## What remains

[Later measurements](../measurements/overwrites-after-tiering.md) have the limits of the missed aims.

- A 4-byte overwrite costs about 50 bytes on the link and 120 in the repository, because its row is
  stored in two copies of a row group and of a lookup block. The aim of 2 is missed for those.
- Scans, and lookups of old points, read a file's whole history. A merge holds the history of one block in memory.
- Under the overwrites profile, most of the leader's maintenance is the mass-change detector, which samples the
  same files again and again.

## A long run

`benchmarks.overwrites mix --duration 7200 --phases 12 --rate 40` ran on one core, with the default retention. It was stopped after 95 minutes and **not verified**.
The machine was overloaded for much of that time, so its ages show little.

| Minutes | Median age (s) | Cores | Mean memory (MiB) | Of the leader | Stored (MB) |
|---|---|---|---|---|---|
| 0 to 10 | 1.4 | 0.42 | 1,855 | 566 | 361 |
| 40 to 50 | 3.6 | 0.45 | 2,395 | 934 | 1,519 |
| 80 to 90 | 3.0 | 0.48 | 2,764 | 1,220 | 2,214 |

Space leveled off after the first hour. The receivers' memory did not, and was already 1.5 times that of the start in total, against a goal of 1.3.
