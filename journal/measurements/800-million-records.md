# An outage of 800 million records

## Question

One machine catches up with 100 million records in 27 s, without load. The lab's six-hour outage has 800 million, which one machine can neither hold nor generate in time.
Among 200 million files on separate machines, with three quarters of them folded, a continuing load and one kill of the coordinator: when is a point complete, and when is the age as usual again?

## Set-up

One run of 763a7b9 on 81 machines, in two sites 4 ms apart: 64 shards and 72 storage servers on tmpfs, 8 senders with 4 cores, 8 receivers with 8, and SeaweedFS with one copy.
Points are kept for 60 s. Without fidsync, the link carried 2.4 GB/s and the store took 1.2 GB/s. [Another run](window-on-local-lookups.md) used the same pool of machines at that time.

The link was down for 20 minutes, in which the small-file load made about 711,000 records/s. About 0.1% of its changes failed. The cap was 3,125,000 records per shard,
so that 76% of the backlog exceeded it, as with the default cap on 8 shards. When the link returned, the load fell to 40,000 changes/s.

**Verification is partial.** `verify --against-source --sample 0.03` found 7.6 million inodes of 253 million equal to the source, in 54 s on nine hosts. It does not check reachability from the root.

## Results

| Measure | Result | Goal |
|---|---|---|
| Initial sync of 214.7 million inodes | 232 s, or 925,000/s | 1 million/s |
| Point age in the 74 s after it: median; maximum | 10.2; 23.7 s | |
| The longest log during the outage | 101.2% of the cap | At the cap |
| From the link's return to a complete point | **154 s** | 600 s |
| To the usual age | 165 s | 900 s |
| Point age from 176 to 390 s: median; p99; limit | 8.5; 16.9; 7.5 s | |
| Largest process of a sender, at its peak | 1.3 GiB | |

The window had 823 million records, which is 5.4 million per second. They changed 54.6 million inodes, inserted 45 million entries and deleted 10 million. It sent 51 GB,
for which the store needs 42 s, so it took 3.7 times that limit. `benchmarks.time_table` estimates only 26 GB for this outage; the window's own count is the one used here.

| Part | From (s) | To |
|---|---|---|
| Cut, and opening the plan | 0 | 9 |
| Scan | 9 | 44 |
| Inode and reduce tasks | 44 | 76 |
| A new coordinator loads the scan's results | 76 | 92 |
| The remaining inode tasks | 92 | 139 |
| Listings, reduce and chunk tasks, and the publication | 139 | 154 |

An inode task took 2.3 s, mostly in uploads, and 0.3 s in lookups. Other tenants took 38 cores in that time, and up to 31% of a receiver's.

## The coordinator was not killed

The catch-up ended before the planned kill. It had lost its coordinator anyway, at 76 s, without any injected fault. That host also ran tasks, and its main process's calls to the
metadata servers then took up to 1.7 s. A renewal of the lease is several calls in sequence, and only two succeeded in 6.6 s, against a timeout of 3 s. That is the likely cause; no profile was taken.

The successor had none of its predecessor's memory, as after a kill. Unlike after a kill, the former coordinator's host kept running tasks. The change cost at least 16 s.
The coordinator also changed once during the initial sync, and one node then reported a read of the repository that had not ended.
