# Tracing

## Problem

The metrics hold totals for each process. They cannot tell which process finished a phase last, what that process waited for, or how
slow the slowest 1% of requests were. The [first such table](../measurements/window-before-0.4.md) needed scripts that were used once.

## Options

| Option | Cost | Verdict |
|---|---|---|
| A log event for each task and request | Senders make 4,400 calls/s with 400 storage servers: 8 million lines in 30 minutes. | Rejected without a trial |
| Prometheus histograms | They give percentiles, but no window and no order of processes. | Rejected without a trial |
| Spans for windows, steps and tasks; sums of their waits; histograms for requests; a sample every 100 ms | One thread, and about 2 KB/s for each process | Chosen |

`telemetry.measure` already surrounds each call, store request and step, so `tracing` needs few calls of its own. It is off unless
`FIDSYNC_TRACE_DIRECTORY` is set, because its files grow with the uptime. A file ends at 256 MiB. Its effect on the age was not measured.

## What the tables can misreport

- A task's threads overlap, so its shares are of the threads' time, not of its duration.
- A thread that lacks the span's context reports no wait to it. The task's wait for that thread appears as `other`.
- One thread reads the replies of many source servers in turn, so a call's latency includes the wait for earlier replies.
- The limit uses the bytes that were uploaded. A run that falls behind uploads less than the load writes, which lowers its limit.
- The age sampler reads the store in another thread, which adds up to 0.1 s and one read to each age.

## Mistakes in the tools

| Mistake | How it showed | Correction |
|---|---|---|
| The sampler of host resources scanned all processes once for each server. | A quarter of a core for each sampler | One scan serves all. |
| Capacity was measured in new processes. | Their imports missed the common start time. A late start would have lowered the rate, and so raised the limit. | Threads |
| A vacuum of SeaweedFS was requested every 10 s, with its default concurrency. | One pass over about 50 volumes took over ten minutes. | All volumes are checked at once. |
