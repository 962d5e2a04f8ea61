# Controls that sustained slowness

## Problem

A model's review of release 0.2 listed seven loops in which a delay caused more work or less concurrency.

| Loop | State |
|---|---|
| Latency was taken for bandwidth, and packs stayed at 1 MiB | One admission queue measures the rate, and latency raises its limit. |
| Late small files need chunk lookups, and late uploads are discarded | A whole file replaces its chunks without a lookup, and admitted uploads finish. A limit of 20 s remains: without it, a test's window did not end after the link fell to 25 kB/s. |
| The data budget ignored how late a window was | A late window continues for up to half of its delay, if it can then be complete. |
| Publications raced compactions | [The leader](backup-site.md) commits both. |
| A slow collector appeared dead, so others started | Only the leader collects. |
| A fixed cost above 2 s shrank a job's tasks | Their size follows that of a pack. |
| Coordinating slows a sender, which then yields the lease | The coordinator gets fewer tasks. |

The link share beside a job and both hedging rules remain. [Many machines](../measurements/many-machines.md#loops-that-it-found) showed further loops.

The budget grows with the delay, and not with the cut interval. With cuts 120 s apart, a longer window would only delay the
partial point, because a job gets the whole link anyway.

## Sending spans from the inode task

`experiments/inline_spans.patch` lets the inode task copy the small changes of stored files, to save the barrier before the
chunk step. With small files on S3, in one unverified run each, the two steps took 952 and 166 ms with it, and 632 and 257 ms
without. Nearly every task has a log to append to, so each paid for the calls of a chunk task, and the new checkpoint file still
needed the chunk step. It was reverted.

On the lab workload at half its rate, the steps took 638 and 691 ms, and six senders were each 70% busy: 24% of their samples were
TLS reads, 14% TLS writes and 12% Polars. Overlapping the steps can gain little until that cost falls. About 40% of the bytes read
are the tails of logs, which the source could hash itself.
