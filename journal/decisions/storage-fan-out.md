# Barriers and tasks on 400 storage servers

## Problem

On [separate machines](../measurements/window-on-separate-machines.md), a barrier took 125 to 170 ms, so the freeze budget kept cuts 12 to 17 s apart. An inode task made 3,000 to 6,000 calls.

## The barrier

It had three rounds through the relays: freeze, snapshot and thaw. The 20 relays were every twentieth server, and the benchmark places servers on 10 hosts in turn, so all relays were on one host.

| Version | Frozen time (ms) |
|---|---|
| Before | 125 to 170 |
| Storage servers freeze and snapshot in one call, after the metadata servers' freeze; relays on the servers' own hosts | 130; in 12 barriers without the replicator, 67 to 308 with a median of 94 |
| That call beside the metadata servers' freeze | 80 in one cluster; see [the long run](../measurements/window-steps-4-to-6.md) for another |

I had expected the metadata servers' round to hide behind the spread of the storage servers' thaws. It did not: the slowest of 8 busy metadata servers takes 22 ms for a call that does nothing,
and they were frozen the longest in 10 of those 12 barriers. If the barrier does not stop storage, the calls stay in sequence, because a snapshot could otherwise have a checkpoint's name without its data.

**The floor.** Under the lab workload and without the replicator, one relayed call to all 400 servers that does nothing took 25 to 249 ms, with a median of 62. Direct calls took 120.
The slowest host decides each round, and that was the one with the most stolen CPU time: 18 ms per call at the median, against 5 or 6 on most others.

Rejected:
- Charging each server's own frozen time, in place of the longest. The budget would allow more cuts, but a client that uses all servers would be blocked for more than 1%.
- A cut without a freeze, by epoch tags on the clients' requests. Lustre has none.

## Tasks

| Option | Calls of a window's 24 inode tasks | Drawback |
|---|---|---|
| By FID range | 400 per task and round | |
| Attributes, ranges and tails in one call | Three fifths of that | Changes the source interface, for little |
| By server alone | 17 per task and round | All runs overlap, and the new files of a directory lie in 24 packs. |
| 8 tasks share a FID range and divide it by server (chosen) | 50 per task and round | 8 runs overlap, and a directory's new files lie in 8 packs. |

Senders' calls of storage servers fell from 6,600 to about 1,500 per second, and their cores from 5.2 to 3.7. Changes of up to 4 KiB stay in the order of their inode tasks, so that a chunk task needs few servers too.
Ties up to 32 KiB were tried first, and let a large file overtake a small one on a slow link.

At first, only tasks under 16,384 FIDs were regrouped, to keep their runs small. Windows of 16 s never were, so they stayed slow and long. The limit is now 64 tasks.
The price is paid by lookups, which lose their locality: see [range owners](range-owners.md). The cost to a mount that reads such directories is not measured.

Lustre's senders call agents, whose kernels call the storage servers, so that adapter does not regroup.

## The budget

A window that can be complete may send for as long as it covers. Only finished tasks report their bytes, so its first estimate was far too low, all tasks stopped after 3 s, and were then started again.
It now assumes the rate of the previous window until the budget ends, for tasks of one budget each. At first such a task got the whole extension. A review then sent a burst
after compressible data, and the window took 21.5 s in place of 4. The runs on separate machines precede that fix. A fixed limit of three budgets was tried too. It made the bursts of 23 tests complete, which is to say that a small file behind them
waited up to 9 s in place of 3, and was removed.
