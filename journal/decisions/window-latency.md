# The duration of a window on the lab workload

The age of the newest point is about two windows: one interval, and the time to publish. The target
of 5 s therefore needs windows under 2.5 s. [The workload's entry](lab-workload.md) has the results.

## Limits

A 2 s window has 550 MB, which is 0.44 s of the link, and 160,000 records, which eight senders scan
in 0.05 s. Nothing else is near a hardware limit: no process used a whole core. An inode task makes
about twelve calls in sequence, and each waits 50 to 80 ms behind the load in a simulated server or
behind an upload in a receiver. That is an estimate from profiles, not a timing of each call.

## Tried

One run each, on 32 cores, where a new tmpfs page was so slow that `dd` wrote 217 to 347 MB/s. The
rows differ in more than one change, and none of these runs was verified: two ran out of memory.

| State | Window | Maximum age |
|---|---|---|
| First version, 6 storage servers | 7 to 11 s, with partial points | 32.5 s, rising |
| Open files spread over all senders; small spans weighted four times as much; no comparison of overwrites under 16 KiB; buffers reused; 10 storage servers | 4 to 6 s | 11.3 s |
| Truncated files no longer rechecked; 6 receivers | 3 to 5.5 s | Not reached |

The third row cut the time that senders waited for inode lookups from 404 to 176 profile samples.
Waiting for uploads stayed at a third of all samples, and the receivers spent that in the kernel's
page allocation. On a machine without that cost the same design has windows of 2.4 s.

A small change cost 14 KB of link traffic beyond its data, nearly all of it repeated schemas,
positions and Parquet footers. Compressing small messages against the history of their connection
reduced a 4 KiB overwrite from 18.9 KB to 5.4 to 8.0 KB, and the NetCDF case from 1.94 to 1.42 MB.

## Timing each call

Wrapping the RPC client showed a chain of waits, each with most processes idle: the inode lookup
0.37 s, reading tails 0.6 s, the search for predecessors and stored hashes 0.35 s, and preparing the chunk
tasks 0.3 s. These costs recur in every window, and a shorter window also has less data, so removing
them counts about twice.

Each row is one verified run of 40 or 50 s with 0.5 or 1 million files. The hosts differed, and their
noise is as large as most changes, so no change has a gain of its own that we can state.

| State | Senders, receivers | Cores withheld by the host | Window (s) | p99 age (s) |
|---|---|---|---|---|
| Threads inside tasks; memory not touched before the run | 8, 6 | 0.9 | 4.5 | 9.1 |
| The same, with 12 storage servers | 10, 8 | 7 | 9.2 | 38.3 |
| Open files compared only when they change; predecessors searched in chunk tasks | 8, 6 | 0 | 3.3 | 6.9 |
| The same, with 3 Polars threads (rejected) | 8, 6 | 0 | 3.5 | 7.6 |
| Prefetch during the lookup; search in inode tasks; runs decoded and tasks prepared early | 8, 6 | 6 | 7.6 | 18.9 |
| The same | 12, 10 | 0.1 | 2.4 | 5.0 |
| Inode tasks also send new blocks (rejected; `experiments/early_blocks.patch`) | 12, 10 | 1.7 | 3.4 | 7.0 |

The first row exposed a defect: a file that was written once while a reader held it open was compared in
every later window, 28,000 of them after a minute.

The early upload was then alternated on one host, with 10 million files, for 30 s each and without
verification: 6.1 and 7.8 s with it, 6.1 and 10.6 s without. Memory was filling up meanwhile, which
explains the trend at least as well.

Two runs of 10 minutes on that cluster lost a metadata server, presumably for lack of memory: 15 of
128 GB were free at their start. Deleted data is freed only when compaction has rewritten its `chunks`
rows, at 50,000 rows/s. With 10 million files that is 200 s or more, and so over 55 GB of garbage.

Two verified runs of 110 s with 10 million files gave 8.2 and 6.8 s. Their maximum per tenth rose from
5.4 to 8.9 and from 4.6 to 7.7 s, while free memory fell to 16 GB. We do not know whether it would level off.

In a catch-up after 15 s without a link (22.7 s, or 6.0 times the link's minimum), a window beside the
job deferred 85,000 small files, which needed a second job. Windows now defer nothing beside a short job.
That was not measured again.

## Not built

- Overlapping windows. That would halve the interval, but a window's base is its predecessor's result.
- A hash chain over the pages of a log's tail, which would avoid reading 350 MB of tails per window.
  It helps only with ranges finer than a record, which Lustre does not report.
