# The order-free merge against ordered replay

## Problem

A log follower usually replays each record into a POSIX tree. Eight shards have no common order, and a
cross-directory rename depends on records of another shard. The alternative adds up +1 and -1 for each
directory entry and stores the net change.

## Method

`POLARS_MAX_THREADS=1 python experiments/ordered_replay.py` generates two seconds of namespace changes
at 40,000 per second: creations, unlinks and cross-directory renames in 1,000 directories with Zipf
activity, on 8 shards. Each method starts from the binary records, ends with `syncfs`, and is compared
with the true tree of about 13,100 entries. Three seeds, on one AMD EPYC core. The tmpfs and disk
columns come from two machines, both shared with other work.

## Results

| Method | Wrong entries | Records per CPU-second, tmpfs | Disk |
|---|---|---|---|
| Replay, shards independent | 2,223-2,253 | 66,000-70,000 | 12,600-12,800 |
| Replay by timestamp, perfect clocks | 0 | 68,000-78,000 | 4,400-13,200 |
| Replay by timestamp, 1 ms skew | 56-72 | 67,000-86,000 | 4,100-13,200 |
| Replay by timestamp, 100 ms skew | 1,226-1,259 | 70,000-89,000 | 12,800-13,900 |
| Replay each record once its entries have the expected FIDs | 0 | 56,000-71,000 | 12,500-14,700 |
| Merge into a POSIX tree | 0 | 237,000-336,000 | 121,000-146,000 |
| Merge into a Parquet run | 0 | 587,000-896,000 | 524,000-704,000 |

## Choice: merge into Parquet runs

Timestamps are not an order: one millisecond of skew corrupts the tree within two seconds. Replay by
dependency was correct on these histories, but on a disk it is slower than the lab's load, and every
shard waits for the others. On a disk, the merge alone gains a factor of 10 over it, and writing a run in
place of a tree another 4.7.

The workload reuses 32 names per directory, so only one record in six leaves a net change. With less
reuse, the merge into a POSIX tree would gain less, and timestamps would cause fewer errors.

## What the choice costs

The backup is not a plain tree; `mount`, `restore` and `mirror` make one. There is also no state between
two cuts, so a long catch-up yields no recovery point until it ends.
