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

## Not built

- Starting chunk tasks as inode results arrive. The link is idle during the inode step. The inode
  tasks end at about the same time, so we estimate a gain of 0.4 s per window.
- Overlapping windows. That would halve the interval, but a window's base is its predecessor's result.
- A hash chain over the pages of a log's tail, which would avoid reading 350 MB of tails per window.
  It helps only with ranges finer than a record, which Lustre does not report.
