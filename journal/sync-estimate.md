# Estimating the time left

Release 0.1 extrapolated inodes. A walk now ends long before its data, so the estimate must count bytes.
Each row is one run of `benchmarks.monitoring sync-estimate` on an overloaded 2-core machine. The errors
are those of the remaining time, between 10% and 90% of the duration.

| Rate of the backfill job | Link | Errors |
|---|---|---|
| Committed bytes since the job opened | 6 MB/s, not saturated | +716% at first, above +20% for the first 23 of 66 samples, and rising again to +32% |
| Between its last 30 batches, less half a batch that is in flight | 2.5 MB/s, saturated | +381% and +387%, then -23% to +21% |

The links differ, so the runs do not isolate the gain of the change. The first rate includes the job's
start and omits the running tasks, which matters most in a short sync. The estimate during a walk, which
uses the mean rate since its start, was not measured: the walk of these small trees ends at once.
