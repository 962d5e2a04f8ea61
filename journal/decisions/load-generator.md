# The load generator and trace replay

## Problem

Every speed figure depends on the load. A load that slows down with the servers hides stalls, and
one that touches only recent files lets the merge discard almost everything.

## Choices

- **Open loop.** Changes start every 10 ms on a fixed schedule, and latency counts from the
  scheduled time. A test stops a storage server for a second and requires that in the p99.
- **Old files.** A run lists files of earlier runs and picks among them uniformly, so deletes and
  renames reach rows that the repository has already compacted.
- **One change is a whole create, write and close.** Counting the create and the write separately
  would have made 40,000 changes/s a lighter load.
- **Jobs are partitioned over processes**, so that only the checkpoint is shared. New directories
  go to random shards; otherwise the busiest job would put 13% of the load on one shard.

## What failed

The first version let every process rewrite the checkpoint by any method: 80% in place, 10% by
rename and 10% by delete and recreate. On 32 cores the maximum latency was 16.6 to 17.0 s in 15 s
runs, against a p99.9 of 3.3 to 4.5 s. The simulator's renames are optimistic, and those onto one
name kept invalidating each other. Their temporary files then survived to a cut: 539 to 582 MB of
chunks were sent, against 312 to 333 MB after the fix.

Now one task at a time replaces the file, and the others overwrite it in place. In the next runs the
maximum was 0.6 to 4.2 s, at most twice the p99.9. The servers also moved to an event loop between
these runs, so the gain is not that of this change alone.

## Replay

Pipelining the operations of one stream would be faster, but a cut could then contain an operation
without its predecessor on another shard. Each stream therefore has one operation in flight, and
speed comes from batching many streams. A trace with few streams is latency-bound, which is why the
peer benchmark splits each job into several.

The test generates traces by executing random operations in the kernel, then compares error numbers
and, after replication and restore, the trees. Its first run restored 1 MiB files with sizes of 4 or
8 KiB; it passed after restore's fix for files that end in a zero block. It also showed that a
truncation to the same size updates the modification time on ext4 but not on tmpfs, so the reference
now sets that time itself.
