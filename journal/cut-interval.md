# The cut interval against link bytes and barrier cost

## Problem

Frequent cuts lower the recovery point age. Each cut freezes the source, and a shorter window merges
fewer changes.

## Method

`python -m experiments.cut_interval --nodes 4` runs the default load at 40,000 changes/s for 30 s per
interval, with the limit on frozen time disabled, and then verifies the backup. It ran on 32 AMD EPYC
cores with 8 shards, on tmpfs. There was **one run**, with the intervals in ascending order on one
growing tree.

## Results

| `min_interval_seconds` | Cuts | Point age p50 / p99, s | Frozen | Link, MB | Replicator cores | Client p99, ms |
|---|---|---|---|---|---|---|
| 0.25 | 73 | 0.54 / 0.91 | 1.73% | 1,004 | 2.2 | 193 |
| 1 | 29 | 1.03 / 1.57 | 1.05% | 798 | 1.6 | 231 |
| 3 | 10 | 2.46 / 3.98 | 0.34% | 674 | 1.0 | 260 |
| 10 | 3 | 6.58 / 11.68 | 0.10% | 578 | 0.8 | 265 |

Client latency rose as cuts became rarer. The barriers therefore do not determine it at this load;
the order of the runs may.

## Choice: 1 s, lengthened by `max_frozen_fraction`

Ten seconds misses the target of a 10 s p99 age. A quarter of a second freezes the source for more
than 1% of the time and sends 26% more than one second does. One second sends 18% more than three, for
40% of the age, and uses 2% of a 10 Gb/s link.

A barrier took about 10 ms, so a fixed interval of one second is just over the 1% budget. The default
configuration therefore also derives a minimum interval from the measured barrier durations.
