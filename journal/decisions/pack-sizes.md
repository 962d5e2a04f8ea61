# The size of packs for bulk data

## Problem

With packs of at most 12 MiB, 4 PB are 320 million objects or more. The aim was packs several times larger at the lab's
52 MB/s per worker, with no loss of throughput. **No design was shown to meet both, so the maximum stays at 12 MiB.** The measurement found a worse defect, which is fixed.

## Method

`python -m benchmarks.pack_sizes`: an initial sync of 4 GB of incompressible data to MinIO behind 100 ms per request. One sender and one receiver have
two workers each, and the link carries 104 MB/s. All processes share five cores of a busy machine. *Steady* figures cover 30% to 80% of the bytes.
Every run was verified. The three runs of B and C alternated.

## Options

| Design | Steady MB/s | Steady pack, MiB | Seconds | Packs | Sender's CPU s/GB | Peak MiB: sender; receiver |
|---|---|---|---|---|---|---|
| A. Before | 26 | 1.05 | 141 | 2,890 | 41.7 | 531; 474 |
| **B. A job's tasks follow the workers' packs** | 100, 93, 102 | 11.2, 11.8, 11.2 | 49, 57, 50 | 370, 369, 370 | 11.0, 11.4, 10.6 | 755; 599 |
| C. B with batches and packs of up to 48 MiB | 96, 70, 89 | 32, 26, 28 | 53, 68, 54 | 201, 219, 216 | 11.9, 12.5, 10.1 | 1,016; 775 |
| D. C with malloc's threshold left at 32 MiB | 89 | 31 | 55 | 207 | 11.7 | 1,023; 668 |
| E. C with batches of 12 MiB, joined after compression | 93 | 31 | 52 | 213 | 11.2 | 863; 724 |
| F. C with twice the bytes in flight beside a large pack | 102 | 34 | 51 | 194 | 11.9 | 1,110; 793 |

**A.** A job sized its tasks by the coordinator's admission queue. A coordinator with workers sends no packs, so its queue stayed at the minimum,
and each task had 1 MiB, with a pack and a run of its own. 4 PB would have been nearly 4 billion packs. In **B**, each result reports its process's pack size.

**C** (`experiments/bulk_packs.patch`) uses large packs if a task's deadline is at least 10 s away, which covers jobs and catch-ups. It took 9% to 19% longer than B in each pair.
The probable cause: a process then has only two packs in flight, so the link idles while the store writes them. With 24 workers, others may fill those gaps.
**E** is `experiments/joined_packs.patch`, on top of C.

**F** doubles `limit` in the comparison for `is_full` while a large pack is in flight. Its one run matched B with packs three times as large, so it is the design to continue with.
It lacks repeated runs, and those of `benchmarks.isolation` at this rate. On the simulated link, it has 3 s in flight, and a priority path gets 86%.

With one worker and no limit by the link (`--link-factor 10 --workers 1 --gigabytes 3`, one run each), B, C and E reached 134, 147 and 94 MB/s. The largest process had 885 MiB.

## What larger packs cost

| Part | Cost | Evidence |
|---|---|---|
| Admission | A short upload beside the end of a large pack overestimates the rate. Seven seconds of data were then in flight, and a priority path's share fell from 67% to 35%. C ignores such samples, which gives 2 s and 65%. | The simulated link of `test_admission.py` |
| Repacking | If files of 2 MB are deleted at random, it moves 1.4, 2.6 and 3.1 bytes per deleted byte with packs of 12, 32 and 48 MiB. Its own packs therefore stay at 32 MiB. | A numerical model of the selection, from 12% down to 8% dead bytes |
| Readers, the scrub | They read ranges of frames, so probably none. A lost object loses more files. | `verify` took 25 to 38 s with C, and 28 to 35 s with B |
| Hedging | Both rules compare requests within a size class. A duplicate costs four times the bytes. | The code only |
| S3 timeouts | An upload's timeout grows with its size, from 960 s at 12 MiB to 3,840 s at 48 MiB. A hung one then depends on a hedge. | The code only |

## Wrong guesses

- That jobs wrote packs of 12 MiB. A run of 1 GB hid the defect, with packs of 9 MiB, probably because its windows sent most of the data.
- That buffers above malloc's threshold, or large batches, cost much CPU time. D and E do not differ from C by more than its own runs do.

## Not tried

Many workers on a 10 Gb/s link, compressible data, and a store with a long tail.
