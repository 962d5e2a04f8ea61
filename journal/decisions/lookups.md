# Lookups of scattered old files

A change to an old file needs its stored inode and chunks. Release 0.1 decoded a row group of 8,192
rows in every level, so a core managed about 100 such files per second. The lab changes 2,000.
The target was 50 µs per lookup in batches, with 200 million rows.

## Options

`python -m experiments.lookup_structures` compares them on one level of inodes, in batches of 2,000.

| Structure | Lookup | Writing a row | Bytes per row |
|---|---|---|---|
| Row groups of 8,192 (8 million rows) | 860 to 1,150 µs | 0.30 to 0.37 µs | 17 |
| Row groups of 1,024 (8 million rows) | 1,280 to 1,700 µs | 0.85 to 0.96 µs | 19 |
| Lookup blocks (1 million rows, busy 2-core machine, one run) | 16 to 61 µs | 1.35 µs | 28 |
| RocksDB, in addition to the runs (the same) | 8 to 12 µs | 1.81 µs | 30 |

- **Smaller row groups** were expected to help, and did the opposite. Decoding a group has a high
  fixed cost, and a batch touches more of them.
- **A local RocksDB index** is the fastest, but holds only the newest point. Every receiver would need its
  own, apply every window to it, and rebuild it from a scan of all rows after losing its disk.
- **Fixed-width Parquet pages** were not built: an inode would take one read for each of its 16 columns.
- **Lookup blocks**, chosen: compaction repeats the rows of a large run in blocks of 64, inside the same
  Parquet file. A lookup is one read of about 2 KiB, at any point, with no local state.

## Result

`python -m benchmarks.lookups build DIR`, then `measure DIR`: 200 million files, three overlapping
sorted levels and 63 recent windows, in the page cache of a 32-core AMD EPYC, on one core.
Microseconds per FID, as the range over three runs.

| | Before (batches of 300) | First batch of 2,000 | Later ones: median | Worst | Batches of 25,000 |
|---|---|---|---|---|---|
| `inodes` | 4,700 to 5,600 | 187 to 211 | 30 to 35 | 74 | 16 to 17 |
| `chunks` | 5,800 to 8,400 | 155 to 174 | 36 to 45 | 69 | 22 to 25 |
| `parents` | 3,100 to 3,700 | 112 to 145 | 25 to 26 | 59 | 16 to 23 |
| Links: `parents`, then `entries` | 12,800 to 14,200 | 256 to 362 | 69 to 89 | 119 | 124 to 130 |

5,500 hot files cost 1 µs each, as before. The repository grew from 8.8 to 20 GiB, and compaction takes
0.2 to 0.4 µs more to write a row. Runs that cross the link have no blocks.

Large batches of links were slow, probably because the filters of all levels of `entries` overflowed
their cache. The last level now uses none. The table precedes that change and the merging of small runs.
## What each part gained

These were measured on a busy 2-core machine, with 3 million files.

- **Bloom filters**: 190 to 48 µs. The filter of a run is loaded only after the run has caused about
  80 useless reads, so the largest level needs no memory for filters.
- **Filtering `entries` by directory alone** failed: a lookup read 9 blocks, because a busy directory is
  in every run. Its filters now hash the name too.
- **CRC-32 and zstd's checksum instead of BLAKE3**, which costs 5.7 µs per block from Python. The CRC is
  seeded by the run and the position, so it also detects a misplaced block.
- **Searching a window's small runs as one table.** The benchmark had one run per window, and missed that
  the lab workload has 25 to 40. For 1,500 files and three windows of 40 runs, the first batch fell from
  470 to 570 ms to 80 to 110 ms, and later ones from 62 to 130 ms to 6 to 10 ms.

## At 2 billion rows (calculated, not measured)

Block indexes take 12 bytes per block, or 375 MB per table, against a cache of 512 MiB. The filters of
the upper levels exceed their cache of 256 MiB. A batch then reloads about 200 KB for each run that it
touches, and reads a block in each large level: we estimate 100 to 300 µs per FID. Routing FID ranges
to fixed receivers would add up their caches. On S3 each block is one request.
