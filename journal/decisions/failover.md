# Point age under the fault of one node

## Problem

The goal is a maximum age of 8 s with one sender or receiver killed, paused, hung or ten times slower.
A paused coordinator caused 10.1–10.6 s. `benchmarks.node_faults` added the last two faults. A hung node
blocks every request and store call, but sends heartbeats and renews its lease. A slow one is stopped
for 18 of every 20 ms.

Other work kept the 32-core machine at a load of 75 to 150 in every run, so ages without a fault were
2 to 8 s. Each column is one run. No run finished its final `verify` within the time limit.

| Maximum age (s) | Before | Changes 1 to 4 | Changes 1 to 6 |
|---|---|---|---|
| Slow coordinator, sender, receiver | 14.9, 14.3, 14.0 | 18.2, 8.1, 16.8 | 8.5, 6.1, 5.6 |
| Hung | 21.7 (until the fault ended), 8.5, 7.4 | 13.9, 8.1, 8.0 | 10.1, 6.2, 6.6 |
| Paused | 11.4, 10.0, 64.2 | 6.7, 5.2, 7.1 | 27.3, 8.7, 9.6 |
| Killed | | 7.5, 6.7, 6.9 | 13.2, 6.4, 6.6 |

The 27.3 s came after the fault had ended; its own peak was 8.8 s. That and the 64.2 s were probably
stalls of the machine, which was nearly out of memory. The reaction times in the last run depend less on
the load: a slow server was avoided after 1.0 to 2.7 s, and the lease moved after 3.8 to 4.2 s.

## Changes

| | Cause | Change |
|---|---|---|
| 1 | The new coordinator gave tasks to its paused predecessor. | It avoids that node until a probe succeeds. |
| 2 | Each sender found a paused receiver by itself, one step after another. | The first one whose probe is 0.3 s late tells the others. |
| 3 | A hung coordinator renewed its lease for 10 minutes. | A cycle without progress probes both sites, and the lease says for how long that probe has been blocked. |
| 4 | A slow node passes probes and keeps its share. | The pool compares latencies by request type. |
| 5 | With samples of 3 s, a commit had nothing to be compared with, and earlier fast calls hid the slow ones. | Samples are kept per type, and every suffix of a server's calls is judged. |
| 6 | A slow coordinator is slow without tasks too, and its barriers lengthen the cut interval. | It yields the lease, but only after three cycles, so that publication continues if every holder seems slow. |
| 7 | Change 5 avoided a healthy server under the lab load, whose chunk tasks take 0.3 or 1.5 s. | Latencies now only start a trial: another server must finish the same request in half of the time that it has run. |
| 8 | The lease timeout was half of the goal. | 3 s, which is six renewals. |

Changes 7 and 8 have not been measured.

Rejected by reasoning: continuous probes cost senders times receivers durable writes per second. A second
attempt of every slow call would double the uploads on a slow link. A node's own measurement of its CPU
would miss a slow disk or network card.

## Recoveries of more than 10 s in the campaign

Seeds 31204 and 31205 have the smallest walk budget, 60 inodes. Of their 106 rounds, three took 11.0 to
12.7 s. All three changed the path rules, and spent their time in walks: dozens of sequential rounds of
List and Reduce per window, at about 0.1 s each.

- The first estimate of 1,000 entries per directory allowed one directory per round. It is now at most
  the budget.
- The minimum of 64 rounds also applied to a `resync`, which makes nothing pending. Its windows took 3 to
  4 s. It now ends with its time.

The campaign has not been repeated since. A walk still needs one round per level of the tree.

Seed 31000 found a wrong point. After the loss of an `inodes` run, lookups hide the `data_version` of a
file without chunks. An excluded file then equalled its stale row, which stayed and claimed data.

## Receiver memory

With 1 million files and 8 receivers, a receiver and its maintenance process peaked at 432 MiB in the
catch-up, but at 817 MiB in the steady load after it. One receiver with 800,000 files reached 1,743 MiB.
The first guess, retention by the allocators, was wrong: one jemalloc arena and Arrow's system pool gave
1,643 MiB. Stacks at each new peak showed status queries and the mass change detector. Their scattered
lookups in uncompacted runs fill two caches of 256 MiB in each process, one of which underestimated its
rows. They now hold 48 and 128 MiB. The effect has not been measured.

Below their limits, these still grow with the backlog or the files: reduce tasks, the inputs of a merge,
and the caches of block indexes and filters.
