# The exact age of datasets

## Problem

One user's burst makes every point partial. The only age was that of the newest complete point, so its critical alert applied to
everyone, although most subtrees were seconds behind. `sync --path` could answer for one path, but takes a cut.

## Options

| Option | Why not | Built |
|---|---|---|
| Call `ExactPointFinder` for each dataset | It reads the `pending` table and the links of all pending files again for each point that it tries. A dataset whose files are pending in turn tries every point. It also takes a damaged complete point as exact. | No |
| Senders mark the datasets in each point | The marks depend on the configuration at that time, cannot answer `--path`, and change when a backfill job completes an older point. They would add to each window. | No |
| Walk down from each dataset | The cost grows with the dataset. | No |
| **Lifetimes, propagated upward once** | | Yes |

A `pending` row, a link and an entry each exist in a range of points. The search intersects the ranges of pending files with those of their links, level by
level up to the root, and gets the points in which each directory is inexact. Paths are resolved downward in the same way. One pass thus covers all points and all
datasets, and keeps no state that a job, a rename or a pruning could outdate.

- A complete point hides all `pending` rows up to it, so only later runs are read.
- Only the files that are pending in the last point are looked up at first. Their lifetimes reach back, which rules out most earlier points. Each further round
  examines eight times as many points, for the paths that still need it.
- A hint of the parent index is confirmed in `entries` only if its FID has several. A wrong single hint can only make an age too high.

## Between searches

A finding stays true until its point is pruned or damage is recorded, so the leader answers from it and derives the age at each request. It uses a
later complete point, or the refreshed time of the same point, without a search. An unknown age raises the alert only once it has lasted for the
objective. Otherwise each change of leader during a burst would page every project.

## Wrong guesses

- `ExactPointFinder` was the first oracle of the tests. They disagreed in 1 of 8 simulations, and [the finder was wrong](../bugs/older-link-hid-an-exact-point.md).
- A finding was valid only if the request's manifest had its point. A slow request then rejected the newer finding of a fast one.
- The bottleneck looked available for an alert's event. It needed the rate of a backfill job, which two commits establish, and the senders' figures, which the backup site
  never asked for. An open job now suffices, and the backup site asks once before an event.
- The wait for cached queries was 2 s. On S3 a request can use it up, which left 1 s for the start of `status`. It is now 1.5 s.

## Results

At 560e58c, on an idle AMD EPYC with `benchmarks/datasets.py`. [The manual](../../docs/monitoring.md#datasets) has the times.
`status` met its target of 3 s, in 0.8 to 1.9 s. With both sites, MinIO and its proxy on 2 cores of a host with a load of 59, it took 2.7 to 4.1 s.
No other dataset left the state `ok` in any timed `status`.

| Search of 50 paths, on 2 cores of that loaded host | Seconds |
|---|---|
| 1,000 pending among 1 million files | 0.64 to 0.96 |
| 1,000 pending among 10 million files | 0.80 to 1.15 |
| 1 million pending among 10 million files | 10.5 to 11.6; then 8.4 to 9.4, once only files with several ranges were merged |

## Effect on replication

One sender and one receiver with one worker each, and the simulator, ran on 4 cores of a host with a load of 75. Two stopped storage servers left 399,626 files pending, beside
`sim load --rate 500`. A reload added and removed two datasets with an objective of 5 s, which makes the search continuous. Each figure is of 25 s, in alternation.

| | No dataset | Continuous search |
|---|---|---|
| Median time from cut to publication, s | 0.88, 0.90, 0.88 | 1.09, 1.03, 1.01 |
| Longest, s | 1.09, 1.00, 1.09 | 1.22, 1.18, 1.45 |
| Median commit, ms | 24, 27, 26 | 33, 33, 33 |
| CPU of the leader's main process | 14%, 8%, 8% | 101%, 90%, 86% |
| Its resident memory, MB | 299, 654, 685 | 799, 704, 869 |

The commit accounts for less than 10 ms of the difference. The run does not separate the GIL from the competition for the four cores. During the search,
`status` named the receivers as the bottleneck and advised adding one, which would not help.

## Open

- Each search starts again, so it costs about 3 s for each million pending files. With 10 million and an objective of 5 minutes, one thread of the leader's
  main process would search continuously.
- The search was timed only on a directory, and `status` on S3 only with a small repository.
