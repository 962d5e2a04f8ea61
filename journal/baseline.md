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
and the checkpoint fix in the [load generator](load-generator.md).

The two commits ran on separate machines of the same type, not alternately, and the release was not
measured with this exact command. In two of ce7a062's runs the virtual CPUs waited 252 and 335 s for
the host; those gave 302,000 and 162,000 records/s, so that row shows no gain.

## Measurements that misled

- **A short backlog understates catch-up, and few files overstate it.** The same 20 million records
  drain at over 1 million records/s from 1 million files (8 senders), and at 643,000 from 10 million
  (6 senders), where fewer changes merge.
- **15 s is too short for the frozen share.** With 400 storage servers it held three cuts and showed
  3.5–6.1%. Over 90 s, on a later commit, it was 1.1–1.3%.
- **A small tree favors rsync.** With 100,000 files and 50,000 changes, one rsync took 1.6–2.1 s and
  fidsync 1.4–1.5 s. With a million files and 250,000 changes, they took 13–18 s and 1.7–1.9 s.

## Missed targets

| Target | Result | Measured cause | Tried |
|---|---|---|---|
| Catch-up 6 times as fast with 8 nodes as with 1 | 2.5 times | One sender on one core already does 320,000 records/s. Eight are 40% busy, and the busiest simulated servers 80–100%. | Faster bulk reads in the simulator. |
| 90% of the link for large files | 77–84% | Start-up and listing take 1.3–1.5 s of a 12 s run. | The link emulator's rewrite, smaller packs and 8 senders instead of 4, together from 45–63%. |
| 200,000 files/s in initial sync | 180,000–206,000 at 1 KiB | Senders are bound by the GIL at one core each. Eight senders gave 115,000–204,000, on a tree that an earlier load had enlarged. | See [sender throughput](sender-throughput.md). |
| 10 times the fastest peer | 8 times one rsync; half as fast as 32 | A million files in local memory scan in a second on 22 cores. fidsync used 3 cores, and its time includes starting `fidsync resume`. | Nothing. |
| Frozen under 1% with 400 storage servers or 64 shards | 1.1–1.9% | Barriers take 40–70 ms, and the interval needs several cuts to follow. | No run was long enough to show the limit. |
| 40,000 changes/s with half on one shard | 33,000–38,700 | That simulated shard uses its whole core. | Nothing. |
| Simulator at 100,000 changes/s | 85,000–89,000 | 84 µs of metadata server CPU per change, on 8 cores. | See [the event loop](simulator-event-loop.md). |

The runs with 10 million files were made once each, not three times.
