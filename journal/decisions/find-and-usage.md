# Find and usage as scans of the tables

## Problem

No command could search the backup or say what fills it. The only way to a deleted file of unknown directory was
`restore --deleted-since --include`, which took 503 s among 550,000 files and 280 points. `diff --path` resolved the path of every change in
the file system: 106 s and 3.4 GB beside 645,000 changes. Those two figures are from 8e32891, and were not measured again.

## Design

| Question | Choice | Rejected, without building it |
|---|---|---|
| Parallelism | Threads over key ranges of 400,000 rows. Parquet, RE2 and Polars release the GIL. | Worker processes: each needs about 0.7 s and 150 MB to start, and they share no cache. |
| Paths of matches | Upward through `parents`, for a batch of matches | A table of all directories: 4 GB at 100 million. A walk from the root: directories of all depths share row groups, so each level reads most of the table. |
| A small `PATH` | A walk over three integer columns gives a superset of its FIDs, which selects row groups. Past half of the table or 10 million FIDs, it gives up and all rows are scanned. | |
| The join of `usage` | `inodes`, `parents` and `chunks` are all sorted by FID, so each range is joined by itself. Sums by parent go to a temporary file, and pointer jumping over mapped arrays assigns them to a child of `PATH`. | Joining `entries` needs a shuffle of 16 bytes per file. |
| History | The `chunks` rows that newer ones hide | The sizes of older inodes: a log with 100 retained appends would count 50 times. |
| `--name` | A comparison of the last bytes and RE2 select candidates, and the C library's `fnmatch` decides unless the pattern has only `*`. | A full translation cannot follow the locale, as GNU find does. |
| The default point | The newest of any kind, with marks | The newest exact one, as `ls` uses: it would omit each new pending file. |
| The trend of the alert | Hourly samples in one object. Growth within less than a day counts as a day's. | The statistics of points: retention prunes them, and they ignore freed space. |

A hint of `parents` is trusted in `usage` if the inode has no more hints than links, as a damaged restore does. `find` confirms each in `entries`.

## What each step gained

All on 2 cores of a machine with a load of 35 to 65, one run each, so they are only a guide. The repositories are those of `benchmarks/search.py`.

| Step | Case | Before | After |
|---|---|---|---|
| `--include` lists only the ancestors of names that a scan has found | `restore --point --include`, 550,000 files | 30.8 s | 3.1 s |
| All tiers are searched at once, and the hints of all ancestors are confirmed in one lookup | 400 matches among 10 million files, S3 with 100 ms | 77.6 s, 1,416 MiB | 20.9 s, 1,057 MiB |
| Filtered names are copied | The same in a directory | 1,003 MiB | 487 MiB |
| No join and no sort for inodes with one name; resets found by one binary search | `usage`, 10 million files | 37.8 CPU-s | 29.8 CPU-s |
| `diff` lists the descendants only of directories that entered or left | `diff --path`, 10 million files | 6.8 CPU-s | 4.6 CPU-s |
| Absent paths are resolved once per directory | 25,000 deletions | 10.1 s | 7.4 s |

## Wrong guesses

- `View.read_versions` looked good enough for ancestors. It searches 17 tiers in turn, so on S3 each level of the tree cost seconds.
- A filtered binary column of Polars keeps the buffers of all its source's values. A few matches held every partition that had one.
- Sharing one lookup path between sparse and dense FIDs raised `usage` from 30 to 46 CPU-s: encoding 400,000 search keys per range costs half as much as the scan. Keys are now built only for the runs that are searched by block.
- Longer purge delays of the three allocators saved 5 of 38 CPU-s in one run. They were not kept, because they raise the peak memory by an unknown amount.
- Decoding with Polars instead of PyArrow was no faster: 220 against 200 ns per entry, of which the names take 120.
- The first property tests never reached a run with lookup blocks. A mutation that emptied that path passed them.

## Results

At 480ce9d, on 8 of 32 idle cores, three runs each. [The manual](../../docs/search.md#cost) has the times of all cases.

| Case | Target | Result |
|---|---|---|
| `find --name`, 50 million files | 10 million files/s | 15 million without a match, and 10.4 to 10.9 million with 2,000 |
| The same on S3 with 100 ms | 3 million files/s | 5.7 to 7.1 million without a match. **Missed** with 2,000: 2.0 to 2.1 million. |
| `find --deleted-since`, then `restore --include` | 5 s | 1.2 to 1.6 s, then 1.6 to 2.8 s |
| `diff --path` | 3 s | 1.5 s |
| `usage --by directory` | 15 s, 2 GiB | **Both missed:** 18.0 to 18.7 s, 90 CPU-s, 2,071 MiB |

`usage` then got ranges of half the size. With 8 threads on 2 shared cores it has 1,401 MiB. Its time on 8 cores was not measured again, and may be
higher: that run took 146 CPU-s, against 104 with 2 threads and the larger ranges.

## Second round

On one core, `usage` held the GIL for about a fifth of its time, which explains the 5 busy cores. That time was spread over the calls that each range makes.

| Step, among 10 million files on 2 loaded cores, one run each | Before | After |
|---|---|---|
| `usage`: no names of inodes with one parent, a merge sort, sums of adjacent rows before the hash, and the assignment to directories in threads. Not timed singly. | 28.1 CPU-s | 22.7 CPU-s |
| `usage` with 8 threads: ranges of 300,000 rows instead of 200,000 | 29.4 CPU-s, 917 MiB | 23.4 CPU-s, 1,089 MiB |
| The same with 400,000 rows, which was not kept | | 25.4 CPU-s, 1,268 MiB |
| `find` with 1,100 matches on S3: filters of the upper levels | 19,900 block reads, 21.6 s | 10,900 block reads, 22.1 s |
| The scan continues during the lookups | 22.1 s | 20.3 s |

The first step did not lower the time with the GIL, and `numpy.add.reduceat` raised it. Worker processes were rejected again, without building them: one
process with one thread already has 516 MiB. Not confirming the single hint of a directory would save `find` a quarter of its reads, but could print a path that the backup lacks.

44602d6 and 560e58c, alternately on 8 idle cores, among 50 million files. The benchmarks of datasets ran on other cores beside the second.

| Case | Target | Before | After |
|---|---|---|---|
| `usage` | 15 s, 2 GiB | 22.0, 20.4, 22.1 s; 95 to 102 CPU-s; 1,536 MiB | 14.9, 15.5, 16.1 s; 67 to 70 CPU-s; 1,584 MiB. **The time is missed** in two of three runs. |
| `find`, 2,000 matches, on S3 | 16.7 s | 19.2, 18.7, 18.6 s | 15.9, 15.5, 16.2 s |
| The same in a directory | 5 s | 5.7, 4.8, 4.5 s | 4.8, 5.1, 4.5 s |

## What stands in the way

- `usage` keeps only 4.4 of 8 cores busy. The GIL is the probable cause, but it was measured only on one core.
- On S3, the 2,000 matches add about 8 s. Their ancestors take about 14 rounds for each batch, and the last batch follows the scan.
- A search with millions of matches is bound by one thread, which looks up the links of their directories. 1 million matches among 10 million files took 31 to 37 s on 2 cores. Each batch also reads the `inodes` row groups of its files again.
- `diff` still uses the lookups of `View`, and holds all changes below `--path` in memory to sort them. On S3 with 100 ms, a subtree at depth 8 took 69 s among 10 million files, before the second step above, which does not change its lookups.
