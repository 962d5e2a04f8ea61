# Barriers on 64 simulated shards

## Problem

A barrier made three calls to each metadata server while clients were frozen, and a call costs the coordinator about 0.24 ms of CPU time. At 64 shards that alone is about 45 ms, which keeps cuts 5 s apart.
Lustre's barrier is one command, so this cost is the simulator's.

## Options

On five shared cores, with 64 idle metadata servers. Each figure is the median of 4 or 7 cuts, and the versions alternated.

| Version | Storage servers | Barrier (ms) | Whole cut (s) |
|---|---|---|---|
| Direct calls | 16 | 75, 65, 65 | 0.64, 0.64, 0.64 |
| **Relays, as for [storage servers](storage-fan-out.md)** | 16 | 58, 52, 55 | 0.63, 0.69, 0.67 |
| Direct calls, on a busier machine | 4 | 146, 129 | 1.26, 1.15 |
| The same, without checking the certificate files in each call | 4 | 129, 100 | 1.25, 0.96 |
| That, and 8 threads in place of 64 for the cut's other calls | 4 | 114, 90 | 1.03, 0.74 |

Relays gain a fifth here, where they share the coordinator's cores. They do not shorten the cut, whose other calls go to each shard directly. On [separate machines](../measurements/small-files-on-64-shards.md),
a barrier took 51 ms at 160,000 changes/s and 104 ms at 342,000. The direct version did not run there.

The last two rows were only tried, and are within this machine's noise. A check of the files only at intervals would delay a certificate's replacement, and fewer threads would put round trips to busy servers in sequence.

## Failures

A lost relay would leave its group frozen until the barrier's timeout, so the coordinator then thaws those servers directly. A metadata server that has failed a call is called directly for 10 minutes, because only its relay may be cut off from it.

A relay refuses the backup site's key. That had been a defect with more than 8 storage servers: a host with only that key could not count the source's bytes, which `status` does during an initial sync. Such a host now calls directly.
