# The cut interval against link bytes and barrier cost

## Problem

Frequent cuts lower the recovery point age. Each cut freezes the source, and a shorter window merges
fewer changes.

## Method

`python -m experiments.cut_interval --directory /dev/shm INTERVALS` runs the default load at 40,000
changes/s for 30 s per interval, with the limit on frozen time disabled, and then verifies the backup.
It ran on 32 AMD EPYC cores with 8 shards, 4 senders and 4 receivers, on tmpfs. The intervals of a run
share one growing tree, so the three runs used different orders: `0.25 1 3 10`, `10 3 1 0.25` and
`3 0.25 10 1`.

## Results

| `min_interval_seconds` | Cuts | Point age p50, s | p99, s | Frozen | Link, MB | Replicator cores | Client p99, ms |
|---|---|---|---|---|---|---|---|
| 0.25 | 40–58 | 0.69–0.98 | 1.29–1.93 | 1.71–2.01% | 885–927 | 1.8–2.1 | 209–427 |
| 1 | 20–28 | 1.21–1.55 | 1.85–6.43 | 1.14–2.01% | 769–828 | 1.4–1.9 | 350–2,639 |
| 3 | 10 | 2.50–3.35 | 4.07–5.88 | 0.29–0.87% | 547–720 | 0.9–1.2 | 299–1,961 |
| 10 | 3 | 6.60–7.13 | 11.47–13.02 | 0.06–0.20% | 369–588 | 0.5–0.9 | 337–1,243 |

The worst ages and latencies at 1 s and 3 s are from the first run, in which the virtual CPUs waited
longest for the host. At 0.25 s, a window takes longer than the interval, so it sets the rate of cuts.

The order matters for link bytes: 10 s sent 369 MB as the first interval of a run, and 557–588 MB
as a later one. Client latency does not follow the number of barriers at this load.

An earlier single run in ascending order gave p99 ages of 0.91, 1.57, 3.98 and 11.68 s, frozen times
of 1.73, 1.05, 0.34 and 0.10%, and 1,004, 798, 674 and 578 MB. It reached 73 cuts at 0.25 s.

## Choice: 1 s, lengthened by `max_frozen_fraction`

Ten seconds misses the target of a 10 s p99 age. By the medians, a quarter of a second freezes the
source for 2% of the time and sends 9% more than one second does, for almost the same p99 age. One
second sends 25% more than three, for half of the age, and uses 2% of a 10 Gb/s link.

A barrier took 12–30 ms at a fixed interval of one second, which is over the 1% budget. The default
configuration therefore also derives a minimum interval from the measured barrier durations.

## What counts as frozen time

The coordinator first timed a barrier from its freeze call to the start of its thaw call, and added
15%. With 400 storage servers or 64 shards, the servers then reported 1.06–1.6% of frozen time. I blamed
the lag of the mean, and considered carrying a debt from cut to cut. [Timing the
phases](simulator-event-loop.md) showed a constant error instead: the first servers to thaw release a
burst of client work, which delays the thaw of the others, so clients waited about 30% longer than the
coordinator counted. On Lustre the count also missed reading the indexes and `lctl barrier_thaw`.

Counting the whole thaw call would include the sync that follows it, and on Lustre the copy of the
configuration logs. So `thaw` now returns the blocked time: each simulated server measures its own, and
the Lustre adapter times from before the freeze command to after the thaw command.

| One run each | Until the thaw call, plus 15% | Reported, plus 20% |
|---|---|---|
| 400 storage servers: frozen; p99 age | 1.06%; 6.4 s | 0.82%; 9.8 s |
| 64 shards | 1.17%; 7.6 s | 0.54%; 9.3 s |

The maximum over servers is already conservative, so the margin became 10%.
