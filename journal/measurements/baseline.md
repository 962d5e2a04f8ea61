# The baseline, and what the benchmarks found

## Baseline: commit 8ff90e6

This is the first commit measured end to end. All figures are ranges over three verified runs on 32
AMD EPYC cores and ext4, with 2 senders and 2 receivers:

```sh
python -m benchmarks.replication --files 1000000 --duration 15 --backlog 2000000
```

| Measure | 8ff90e6 | ce7a062 |
|---|---|---|
| Changes/s achieved, of 40,000 | 36,000–36,400 | 37,800–39,600 |
| Point age p50 | 3.0–4.1 s | 1.5–2.3 s |
| Point age p99 | 4.9–7.2 s | 2.6–4.1 s |
| Point age maximum | 5.0–7.3 s | 2.7–4.3 s |
| Source frozen | 1.4–1.8% | 0.6–1.7% |
| Client latency p50 | 586–743 ms | 99–193 ms |
| Sender cores under load | 2.4 | 0.6–0.7 |
| Catch-up, records/s | 269,000–302,000 | 162,000–359,000 |
| Initial sync, files/s | 86,000–103,000 | 100,000–105,000 |
| `verify --against-source` | 31–35 s | 32–46 s |

At the baseline, the simulator was the limit: it completed 44,000–54,000 of 100,000 offered changes
per second, and a barrier took 34–43 ms. ce7a062 has event-loop servers, one Polars thread per node,
and the checkpoint fix in the [load generator](../decisions/load-generator.md).

Those two commits ran on separate machines of the same type. In two of ce7a062's runs the virtual CPUs
waited 252 and 335 s for the host; those gave 302,000 and 162,000 records/s.

## The release against the baseline

The same command, alternately on one machine, three verified runs each:

| Measure | 8ff90e6 | c8e7c6e |
|---|---|---|
| Changes/s achieved, of 40,000 | 34,300–36,000 | 39,400–39,600 |
| Point age p99 | 5.6–6.8 s | 2.0–2.3 s |
| Source frozen | 0.93–2.42% | 0.75–0.89% |
| Sender cores under load | 2.2–2.5 | 0.7 |
| Catch-up, records/s | 295,000–302,000 | 405,000–460,000 |
| Initial sync, files/s | 86,000–111,000 | 119,000–128,000 |
| `verify --against-source` | 31–36 s | 8–9 s |

Each commit has its own simulator, so part of the gain is the simulator's.

## Measurements that misled

- **A short backlog understates catch-up, and few files overstate it.** The same 20 million records
  drain at over 1 million records/s from 1 million files (8 senders), and at 643,000 from 10 million
  (6 senders), where fewer changes merge.
- **15 s is too short for the frozen share.** With 400 storage servers it held three cuts and showed
  3.5–6.1%. Over 90 s, on a later commit, it was 1.1–1.3%.
- **A small tree favors rsync.** With 100,000 files and 50,000 changes, one rsync took 1.6–2.1 s and
  fidsync 1.4–1.5 s. With a million files and 250,000 changes, they took 13–18 s and 1.7–1.9 s.
- **So does tmpfs.** 32 rsync processes took 1 s there and 16 s on ext4, where each file must be
  written back. fidsync took 1.4 and 2.4 s.
- **The host matters more than most changes.** The first 10-minute run with 10 million files lost 4,600
  CPU-seconds to other tenants and had a p99 of 22.6 s. The same commit on another machine lost 220 to
  440, and had 4.8–6.6 s.

## Missed targets at c8e7c6e

| Target | Result | Measured cause | Tried |
|---|---|---|---|
| Catch-up 6 times as fast with 8 nodes as with 1 | 3.4 times; 4.5 with the load stopped | The four simulated storage servers are 90% busy. Without load, 1 s of 8 passes before the cut, and the senders are 55% busy. | Faster bulk reads in the simulator; then batched lookups, without gain. A backlog of 2 million instead of 10 gave 2.5 times. |
| 90% of the link for large files | 77–87% | Start-up and listing take 1.3–1.6 s. The link emulator and the senders are 70–80% busy. | The link emulator's rewrite, smaller packs and 8 senders instead of 4, together from 45–63%. See also [sender throughput](../decisions/sender-throughput.md). |
| 10 times the fastest peer | 7 times on ext4; 0.7 times on tmpfs | A million files in local memory scan in a second on 22 cores. fidsync's time includes starting `fidsync resume`. | `resume` wakes the coordinator at once; with 8 senders instead of 4, from 1.7–1.9 s to a median of 1.4. |
| Six hours of backlog in 45 minutes | 43–53, projected | The folded path compares every entry of each changed directory, beside the saturated storage servers. | Nothing. |
| Frozen under 1% with 400 storage servers or 64 shards | 1.1–1.6% | Barriers take 60–200 ms with more servers than cores. The interval lags them and discounts outliers. | 75 s instead of 15 with 64 shards: from 1.3–1.9%, while p99 age rose from 5.4–6.7 s to 13–26. |
| 40,000 changes/s with half on one shard | 33,000–38,700 | That simulated shard uses its whole core. | Nothing. |
| Simulator at 100,000 changes/s | 85,000–89,000 | 84 µs of metadata server CPU per change, on 8 cores. | See [the event loop](../decisions/simulator-event-loop.md). |

## The same targets at fd95277

The changes were [interleaved tasks](../decisions/sender-throughput.md#task-order), [log writes on the simulator's
event loop](../decisions/simulator-event-loop.md), [an exact count of frozen time](../decisions/cut-interval.md), and control
commands that import neither Polars nor NumPy. Those entries give each change's own gain, except for
the last: `fidsync resume` went from about 0.8 s to 0.3–0.5 s.

| Target | Result | What remains |
|---|---|---|
| 400 storage servers or 64 shards | Met: frozen 0.76–0.90%, p99 6.7–9.4 s | Runs of 75 and 90 s, on 100,000 files |
| Half of the load on one shard | p99 1.8–2.7 s at 38,800–39,700 changes/s | Measured on tmpfs. The shard still uses its whole core. |
| Six hours of backlog | Met as a projection: 28–35 minutes | |
| 6 times with 8 nodes | 3.9 times | Eight storage servers instead of four ended their saturation, but one sender gained too. I did not isolate the 1.0–1.5 s between the end of the outage and the cut; without it, the ratio is about 4.7. Five tasks per sender gained nothing. |
| 90% of the link | 82.4, 86.8 and 89.9% | The method changed: it counts file data instead of link bytes, and no longer includes starting the nodes. The copy step has 88–94%. |
| 10 times the fastest peer | [9.8 times on ext4, 0.7 on tmpfs](peers.md) | Of 1.2 s, `resume` and the cut take 0.35, the scan 0.2 and the inode step 0.5. |

The ten-minute runs had a p99 of 8.4, 5.2 and 4.7 s, and lost 983, 175 and 232 CPU-seconds to other
tenants. The first of them, the first large-file run and the first run of the commands were at 1997b5c,
which lacks only the probe of long calls and changes to the Lustre agent.
