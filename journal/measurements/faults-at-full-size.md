# Faults at full size

## Question

Faults have been timed only on one machine, or with small files. On separate machines under the lab workload, how far does the age rise when the machine of the coordinator, of the leader,
of a range owner or of a store node loses power, pauses, is partitioned in one direction or has a slow disk? How long is the catch-up after 10 minutes without the link?
One machine cannot answer that: it carries only half of the load, and has no partition or power loss.

## Set-up

b17e983 on the [56 machines](window-steps-4-to-6.md), with 10 million files, and points kept for 60 s. Without fidsync, the link carried 2.6 GB/s and the store took 1.2 GB/s.
Other tenants took 10 of the 260 cores. All faults were in one run, in the order of the table's columns, except that slow disks and partitions alternated. At the end, `verify --against-source` passed.

## Before the faults

For 530 s the median age was 7.6 s, the p99 11.1 s and the maximum 11.9 s, against a limit of 5.7 s. A barrier took 45 ms, and a window 5.2 s.
The next minute had a peak of 24 s: one window deferred some data after a chunk phase of 8 s. Its cause was not found.

## Faults

Each lasted 20 s, and ran once. The figure is the highest age from its start to that of the next one. The goal is 8 s above the usual maximum, so 20 s.

| Machine | Pause | Power loss | Slow disk (20 operations and 2 MiB per second) | It cannot send |
|---|---|---|---|---|
| The coordinator's | 16 | 15 | 12 | 20 |
| The leader's | 14 | 15 | 16 | **22** |
| A range owner's | 16 | 15 | 16 | **21** |
| A volume server | **29** | **49** | 19 | **49** |

From its partition on, the coordinator ran on a slower machine, and the peaks between faults were 13 to 16 s. The two misses of 21 and 22 s are 6 s above those.
In both, one window took 10 to 11 s instead of 7, with a slower publication and slower tasks. The following window was then half as large again.

**The store keeps one copy, so nothing can read a stopped volume server's objects.** Uploads were not affected, because their duplicates went to other servers.
In all three misses, `HashRanges` waited for the stored bytes that a chunk task compares, until the server was back. The window had then spent its budget and ended partial,
so the next complete point followed a window of 12 to 16 s.

That comparison is optional, and could be given up after a timeout. It was not, because the publication must also read a byte of each run that the window has used, and some runs then have
both copies on the stopped server. Only a store with redundancy can meet this goal, and none was tried.

## Ten minutes without the link

The outage left 27.6 GB, of 166 GB that the clients wrote. A complete point that was cut after it followed in **70 s, which is 3.1 times the store's 22.6 s**; the goal is 1.5.

| Part | From (s) | To | Limited by |
|---|---|---|---|
| The rest of the interrupted window | 0 | 4 | |
| Cut, and scan of 209 segments | 4 | 19 | The simulated metadata servers: 2.6 of a scan task's 2.9 s are `ReadRecords` |
| 471 inode tasks | 20 | 58 | The senders, with 2.6 to 3.4 of their 4 cores busy. A task makes 1,700 calls to storage servers. |
| 388 chunk tasks | 31 | 69 | The same |

The next windows took 29, 17, 18, 12 and 12 s, so the age was not yet as usual when the load stopped, after 180 s. Other tenants then took 57% of one storage host.
