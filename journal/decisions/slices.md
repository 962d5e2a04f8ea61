# A catch-up stays one window, whose steps are streamed

## Problem

A six-hour outage leaves 800 million records, three quarters of them folded. No backlog above 121 million had run.

The simulator generates about 230,000 records/s on 32 cores, so `benchmarks/coordinator_load.py` runs the window's real code against a model of
its tasks. The model's changes hit the old files uniformly, which is the worst case for the coordinator: 238 million FIDs are dirty
at 800 million records. It has 8 shards and 128 worker processes, one old file per four records, and resolves the flags by FID.
It omits TLS, the saving of results and the publication. One run each, on one core of a busy machine:

| Records | Peak MiB, of which 130 at the start | CPU seconds | Reads of weight runs | Largest message |
|---|---|---|---|---|
| 10 million | 184 → 165 | 0.6 → 0.2 | 16,352 → 2,869 | 0.2 MB |
| 100 million | 567 → 279 | 6.0 → 3.0 | 54,016 → 3,742 | 0.4 MB |
| 800 million | 3,578 → 1,179 | 82 → 38 | 1,287,460 → 49,432 | 0.6 → 2.1 MB |

| What grew | Cause | Change |
|---|---|---|
| Memory | Each step expanded all FIDs to 8 bytes to divide them, and held all its tasks and results. | Sets are halved as bitmaps. Tasks are created as they start, and results are added in place. |
| Serial time | The scan had a barrier after each 256 tasks, fewer than the 384 slots, and then copied all sets. | No barrier. A scan task unites up to six segments, so the coordinator unites 672 results instead of 4,000. |
| Reads of the reduce step | Each task read a row group of each run. | Merge tasks, in groups of √R runs. |
| Unsaved results | One thread saved them, which is 10 per second at 100 ms per request. The catch-up has 16,000 tasks. This follows from the code, and was not measured. | 32 threads, and tasks wait if 1,024 results are queued. |
| Deferred small files | With many tasks, each had 10 s. 384 tasks of 25 MB need 8 s of a 10 Gb/s link alone. This was not measured either. | 60 s from 10 million records on. On a slow link, the catch-up's partial point then comes up to six times later. |

The stall timeout needed no change: each finished task and each loaded result resets it.

## Options

| Option | Result |
|---|---|
| Store the dirty sets by FID range, and keep only descriptors in the coordinator | Not built. Walks, damage, rollbacks, migrations and outages all combine whole sets, so it needs a second window beside the ordinary one. The sets turned out to be the smaller part: 1 GiB in the model's worst case. |
| Align the weights to key ranges that are fixed before the scan | Not built. Most names of a backlog are in new directories, which the base cannot predict, and 1,000 runs times 500 ranges are still 500,000 reads. |
| Merge groups of runs first | Chosen. It stores the weights a second time, so it applies only above 96 overlapping runs. A task derives its range from the row groups of its runs, so the coordinator needs no samples per run. |
| Save results in batches | Not built. A successor would need an index, or all batches in memory. |

## Measurements

`python -m benchmarks.backlog 10000000 100000000 --shards 16 --storage-nodes 8 --workers 9`, once, on 32 cores that ran nothing else.
It had 2 senders, 2 receivers, the remote store, a 10 Gb/s link, 1 million old files and no load during the catch-up. `verify --against-source` passed.

| Records; folded | Seconds | Records/s | Until the scan | Scan | Inode | List and reduce | Chunk and publish | Link (GB) | Coordinator: MiB; CPU seconds |
|---|---|---|---|---|---|---|---|---|---|
| 10.9 million; 80% | 7.8 | 1.4 million | 1.4 | 0.8 | 4.0 | 1.0 | 0.4 | 1.2 | 408; 4.0 |
| 100.8 million; 77% | 27.2 | 3.7 million | 1.7 | 6.0 | 15.1 | 3.0 | 1.4 | 6.7 | 641; 15.4 |

The link needs 5.4 s for the larger one. The memory grew 1.57 times, against a goal of 1.5. That process had also folded eight shards.
Nearly all files of the flagged directories were new, so the window listed them, and neither backlog needed merge tasks.

`python -m experiments.backlog_versions OLD/src --records 60000000 --kill 11` drained one backlog of 60.6 million records, 78% folded, with the versions in turn,
on the same kind of machine. Its senders had folded nothing. Only the last catch-up was verified.

| Version | Seconds | Scan (s) | Coordinator: MiB | Its CPU seconds |
|---|---|---|---|---|
| Before | 18.0, 16.9, 17.8 | 4.7, 4.6, 4.4 | 447, 447, 448 | 8.4, 8.5, 8.5 |
| After | 15.2, 15.7, 15.3 | 2.9, 3.0, 2.9 | 385, 386, 381 | 9.4, 8.8, 8.3 |
| After, with the coordinator's node killed at 11 s | 20.1 | 1.2 in the successor | 361 | |

So the old version also met the goal of 1.5 million records/s at this size, and the gain is in the scan. The coordinator's CPU time did not fall.
In one profile it held the GIL for about 4 s, and no function had more than a ninth of that.

On five shared cores, 12 million records with 128-byte files took 12.9 s before and 12.4 s after the change, and 14.3 and 14.9 s with resolve tasks forced. Those are single runs.
With resolve and merge tasks forced, the coordinator was killed in the inode step. Its successor loaded the scan in 0.6 s instead of 5.1, and the point passed `verify`.

## Wrong guesses

- Dividing a set at `fids[index]` looked constant, but costs time per preceding container: 15 s for 238 million FIDs. A slice of a bitmap costs 47 ns per FID. Halving takes 8 ns per FID.
- Adding results in place was expected to remove the cost of the scan's unions. Most of that cost is per container of each result, so only fewer results helped.

## What remains

- The coordinator uses 0.15 CPU seconds per million records, about half of them with the GIL. That runs beside the tasks, but limits a catch-up to
  between 6 and 14 million records/s, whatever the number of hosts. Scaling over hosts was not measured.
- The model's catch-up publishes 20,000 runs into level 0. Neither that publication nor the windows after it were measured.
- Sparse FIDs take two bytes each. The plan has the set of written files and is one message, so it exceeds the limit of 256 MiB at about 130 million such files.
- The coordinator holds a row per span of a larger file, and per replaced name.
- With `--rare-paths`, the fault campaign forces merge tasks. One trial of 12 faults passed (seed 47001). Seeds 47101 to 47103, with 20 faults each, reached their
  limit of 310 s in all seven attempts, on five cores of an overloaded machine. No check of the points failed, but those trials lack their final verification. [The cause was the load](../measurements/campaign-after-slices.md).
