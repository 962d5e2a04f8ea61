# Estimating the time left

Release 0.1 extrapolated inodes. A walk now ends long before its data, so the estimate must count bytes.
Each row is one run of `benchmarks.monitoring sync-estimate` on an overloaded 2-core machine. The errors
are those of the remaining time, between 10% and 90% of the duration.

| Rate of the backfill job | Link | Errors |
|---|---|---|
| Committed bytes since the job opened | 6 MB/s, not saturated | +716% at first, above +20% for the first 23 of 66 samples, and rising again to +32% |
| Between its last 30 batches, less half a batch that is in flight | 2.5 MB/s, saturated | +381% and +387%, then -23% to +21% |
| Since its first batch, or since its start if first seen after 60 s (chosen) | 2.5 MB/s, saturated | -19% to +5% in all 86 samples |

The first two links differ, so those runs do not isolate the gain of the change. The first rate includes the job's
start and omits the running tasks, which matters most in a short sync. The estimate during a walk, which
uses the mean rate since its start, was not measured: the walk of these small trees ends at once.

The second rate still fell back to the job's start for the first batch. In a trace, that batch had
committed 2.4 MB while 10 MB had crossed the link. There is now no estimate until the second batch,
2 s later. A rate over 30 batches also erred by 65% with cuts 120 s apart, because each window takes
half of the link for a while; hence the mean over the job.

One `benchmarks.isolation initial-sync` run at time scale 0.3, on a machine
with a load of over 20, estimated totals from about 45% too long to 25% too short. The load deleted
pending files: the last point then lacked 172 MB, but the job still had to copy 405 MB from its
snapshot. The estimate now uses the larger of the two.

At full scale, the mean over the job had not changed the error: 66% of the total duration. Counting the
job's bytes reduced it to 9%, and to 13% at time scale 0.3, in one run each.
