# 200 million files on separate machines

## Question

One machine walks 50 million files at 921,000 per second, with its repository in memory. 200 million need about 60 GB in a store, and their tables exceed what one receiver
keeps decoded. How fast is the initial sync over a real network and S3, does compaction keep up, and is the lab workload's age then higher than on 10 million files?

## Set-up

2109d76 on the [same 56 machines](window-steps-4-to-6.md), in one run: a base of 200 million files and 2 million lab files, 208 million entries in all. The link carried 2.7 GB/s, and the store took 1.5 GB/s.
At the end, `verify --against-source --changed-since 7 --sample 0.01` on seven hosts found the 4.9 million changed inodes and 2.1 million others equal to the source. It took 246 s, with its wait for a point.

## Initial sync

It took 302 s, which is **680,000 inodes/s**; the goal is 1 million. Senders had 10 of their 24 cores busy, and receivers 15 of 48, so it waited more than it computed.
An inode task took 2.2 s for 0.2 s of CPU time. Its lookups overlapped its 400 `ReadObjects` and 445 `ReadData` calls, because a walk's tasks do not follow the servers.

The last minute was the backfill of the lab files, in tasks of about 1 MiB. That [defect](../decisions/pack-sizes.md) was found at the same time, and its fix is not in this run.

Compaction did not keep up. At the first complete point, level 0 had 7,600 runs with nearly half of all rows. It drained in about two minutes. Six minutes later, level 1 still had 60% of them, and maintenance was busy throughout.

## The lab workload

It started at once after the first complete point.

| Part | Age: median; p99 (s) | Its limit | Window (s) | Barrier (ms) |
|---|---|---|---|---|
| The first 150 s, while level 0 drained | Peaks of up to 60 | | Up to 30 | |
| The next 420 s, with 41 of 41 windows complete | 13.7; 35.0 | 10.9 | 8.1 | 91 |
| Of those, the first 290 s | 12.0; 18.3 | 7.7 | 7.9 | 64 |
| And the last 120 s, when other tenants took 64% of one storage host | 22.5; 37.1 | 23.9 | 13.7 | 202 |

With a similar barrier, a window on 10 million files took 5.8 to 6.7 s, so this one is 1.2 to 1.4 times as long. The 420 s:

| Phase | Windows | Starts | Half | 90% | Last | Last, worst | Spans per window; mean (s) | Time of their threads |
|---|---|---|---|---|---|---|---|---|
| Cut | 41 | 0.04 | 0.72 | 0.72 | 0.72 | 2.06 | 1; 0.80 | the source 45%, other 32%, computing 23% |
| Scan | 41 | 0.71 | 0.87 | 1.06 | 1.17 | 3.08 | 11.3; 0.18 | the source 66%, computing 31%, uploads 2% |
| Open | 41 | 0.73 | 0.99 | 0.99 | 0.99 | 2.44 | 1; 0.26 | commits 86%, the source 11%, computing 2% |
| Reduce | 41 | 1.47 | 1.57 | 1.62 | 1.65 | 3.56 | 16.1; 0.10 | other 49%, computing 27%, store writes 24% |
| Inode | 41 | 1.49 | 4.34 | 5.32 | 6.05 | 12.09 | 24.1; 3.16 | lookups 88%, the source 8%, uploads 2%, computing 2% |
| Clear | 39 | 1.53 | 1.74 | 1.74 | 1.74 | 15.97 | 1.05; 0.09 | other 99% |
| Chunk | 41 | 2.88 | 7.04 | 7.31 | 7.50 | 19.38 | 118; 1.37 | lookups 38%, uploads 33%, the source 23%, computing 6% |
| Confirm | 13 | 7.44 | 7.71 | 7.71 | 7.71 | 15.87 | 1; 0.23 | commits 89%, the source 7%, computing 4% |
| Publish | 41 | 7.59 | 8.00 | 8.00 | 8.00 | 19.97 | 1; 0.42 | commits 97%, computing 3% |

`LookupInodes` has a median of 0.65 s, against 0.3 s. The runs of level 1 are not sorted against each other, so each of its tiers costs a round to other hosts.
Ownership cannot help before compaction has reached the deeper levels. Senders had 4.1 busy cores, and receivers 13.4.

One client tree fell 4% short of its rate. The clients' p99 latency was 9 to 31 s.

## Power loss of all senders and receivers

The first new point followed their start by **32 s**, without a rescan; the goal is 15 s. It came during the slow barriers above, and its window took 28 s. The next two took 21 and 16 s.
The caches were in the nodes' root file system, which loses no writes in this fault.

## Memory

| Process | Peak (GiB) |
|---|---|
| A sender's worker; the coordinator | 0.8 to 1.1; 0.9 |
| A receiver's main process | 0.9 to 2.9 |
| Its maintenance process | 2.5 to 2.8, and 4.3 on the leader's host |
| Each of its three lookup workers | 2.2 to 2.6 |
| Each of its five upload workers | 0.2 to 0.4 |

The roles of a receiver's processes are inferred from their order of creation. The goal of 2 GiB is missed by all but the upload workers. Each cache has its own bound, and nothing bounds their sum.
The disk caches are uneven too: the hosts had used 2 to 12 GiB each.

## Commands

After the load, on the observer and in one run each: `status` 0.9 s, `points` 0.7 s, and `ls` of a top directory 2.8 s. This store answers in about 10 ms, not 100.

## What 2 billion files need first

1. Compaction that keeps up with a walk, or a walk that writes sorted levels. Otherwise level 1 alone takes hours.
2. One bound on the memory of a receiver's process.
3. Walk tasks that call fewer storage servers. At this rate, the initial sync takes 50 minutes.
