# The lab workload, and the simulator under it

## Problem

Release 0.1 was measured on 1 KiB files. The lab has logs, history files, large outputs and changes
to old files, which together write 277 MB/s.

## Choices in the generator

- Output is written in steps of 1 MB at a fixed rate, not a file at a time. The byte rate is then
  exact at any scale, and large files stay open across cuts.
- History files would add 30 GB in 10 minutes at each site, so a full one is replaced.
- An unlinked archived file is replaced. Otherwise 60% of the candidates would be gone in 10 minutes.
- Surviving bytes are counted by the generator, not by the replicator: all bytes written, and one
  checkpoint per cut. That includes small files replaced before their first cut, an estimated 0.5%.

## Measurements

32 AMD EPYC cores, tmpfs, 8 shards, 1 million files, 40,000 changes/s, three runs each:
`python -m benchmarks.lab steady --files 1000000 --directory /dev/shm`. Commit 165376c has this
workload and the sender of release 0.1. The rows differ in more than the commit.

| Commit | Storage servers, senders, receivers | Duration | p99 age (s) | Link bytes per surviving byte | Client p99 latency (s) |
|---|---|---|---|---|---|
| 165376c | 6, 6, 4 | 30 s | 23.4, 15.0, 26.9, still rising | 2.6, 3.0, 2.3 | 8.0, 0.37, 3.7 |
| 0d9a36f | 8, 8, 6 | 40 s | 7.2, 5.0, 5.1 | 1.00 | 0.66, 0.26, 0.26 |
| 60324e4 | 8, 8, 6 | 90 s | 16.5, 6.3, 6.3 | 1.00 | 1.15, 0.31, 0.29 |

At 0d9a36f a window takes 2.4 s, of which the inode step and then the chunk step take 1.0 s each. No
process uses more than 0.9 cores, and a barrier freezes the source for 5 to 8 ms.

In the first run of 60324e4 the host withheld 0.9 cores, and two points were partial. After a link
outage of 15 s (`catch-up --outage 15`), the backlog of 4.2 to 4.7 GB took 19.4, 12.8 and 11.9 s,
which is 5.8, 3.4 and 3.2 times the link's minimum. A third of that is the inode step.

Three runs of 81e0e79 with 6 senders failed. In the first, the host withheld almost 5 cores, and the
age rose to 35 s within 60 s. It and the second hit the time limit, and their nodes outlived them,
which probably left the third without memory. A benchmark now stops its cluster on SIGTERM.

## The simulator's limits

Six storage servers used 0.8 to 1.0 cores each. On a virtual machine with slow page faults, barriers
took 70 to 300 ms, and destroying a snapshot 0.7 to 1.0 s. These changes were made together, from
profiles, and were not measured one by one:

| Cause | Share of a profile | Change |
|---|---|---|
| Checkpoints triggered by payload bytes | 8% | Recovery maps old segments instead of reading them, so payloads count an eighth as much. |
| Growing the receive buffer | 4 to 10% | TLS decrypts into the frame's buffer. |
| Hole punching held the GIL | 2% | `fallocate` instead of `mmap.madvise` |
| Each barrier step waited for slices of long reads | | Slices pause during a barrier, and short requests need no task. |
| Destroying a snapshot waited for the log | | It returns at once. |
| The open files were listed as integers | | One bitmap is kept up to date. |

The storage servers' total did not fall: 4.2 to 4.9 cores on 6 servers before, and 5.1 to 5.5 on 8
after, with three times as many windows. The largest item left is the kernel's allocation of pages
for the log, at 14 to 21%.
