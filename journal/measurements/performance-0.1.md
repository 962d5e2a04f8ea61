# The measurements of release 0.1

## Method

Both sites and the load generator run on one virtual machine with 32 AMD EPYC cores. The source is
the [simulator](../../docs/simulator.md), with 8 shards and 4 storage servers; no figure comes from Lustre. The
emulated link has 10 Gb/s and a 4 ms round trip. TLS, fsync and compaction are on. Data is on ext4,
except that `--directory /dev/shm` selects tmpfs.

The [load](../../docs/workloads.md) offers 40,000 changes/s, which produce 78,000 records/s. It writes 20 MB/s
to files of 1 KiB on average, and 175 MB/s to one checkpoint. Point age is sampled every 100 ms.

```sh
pip install -e '.[dev,plot]'
python -m benchmarks.replication   # Point age and catch-up rate, with 1 million files.
```

Each row below names one of these runs, which end with `verify --against-source`. `--nodes` is the
number of senders and also of receivers. A range covers three runs; a single value is one run. The
host has other tenants, and slow runs are included. A host that withholds several cores saturates the
simulator, and the point age then [exceeds 20 s](baseline.md#measurements-that-misled).

| Run | Arguments of `benchmarks.replication` |
|---|---|
| A | `unreplicated steady timeline --duration 45 --nodes 8` |
| B | `steady restart --files 10000000 --file-size 64 --duration 600 --nodes 6 --directory /dev/shm --repository DIR` |
| C | As B, but `catch-up folded --backlog 20000000` |
| D | `faults --nodes 4` |
| E | `steady --skewed --duration 30 --nodes 4 --directory /dev/shm` |
| F | `steady --storage-nodes 400 --files 100000 --duration 90 --nodes 4 --directory /dev/shm` |
| G | `steady --shards 64 --files 100000 --duration 75 --nodes 4 --directory /dev/shm` |
| H | `catch-up --backlog 10000000 --pinned --storage-nodes 8 --directory /dev/shm`, with `--nodes 1` or `--nodes 8` |
| I | `initial-sync --files 2000000 --nodes 8 --directory /dev/shm` |
| J | `--duration 15 --backlog 2000000`, which has the default 2 senders and 2 receivers |
| K | As B, but `catch-up steady restart --files 1000000 --duration 30 --backlog 2000000` |
| L | `large-files --files 10000 --duration 11 --nodes 8 --directory /dev/shm` |

In B, C and K, the initial files have 64 bytes on average, and the repository is on ext4. In B, older
packs were moved to tmpfs for lack of space. A, I, J and K ran on commits up to c8e7c6e, which compute
the cut interval from a shorter part of the barrier and start tasks in FID order.

### Rooflines

`POLARS_MAX_THREADS=1 python -m benchmarks.roofline --directory /dev/shm` times each computation on
one core, without waiting for a server. A throughput roofline is the best of these six runs on one
core per sender, or the link if that is lower. It bounds this design in Python, not compiled code.

| Work | Rate per core and second |
|---|---|
| Scan: decode, sum and encode records | 0.54–1.16 million |
| Fold records into a flag | 1.11–1.78 million |
| Copy files of 1 KiB: decrypt, hash, compress, encode, encrypt | 131,000–241,000 |
| Copy large files | 271–617 MB |
| Create files of 1 KiB on tmpfs | 56,000–85,000 |

For point age, the bound is the minimum cut interval of 1 s, and the share is that divided by p99.

## Recovery point age

| Case | Run | Changes/s achieved | Age p50 (s) | p99 (s) | Maximum (s) | Source frozen | Share of roofline |
|---|---|---|---|---|---|---|---|
| 10 million files, 10 minutes | B | 39,987–39,993 | 1.9–2.5 | 4.7–8.4 | 5.7–10.2 | 0.69–0.75% | 12–22% |
| 1 million files, 8 senders | A | 39,500–39,800 | 1.4–3.6 | 2.6–7.0 | 2.7–7.5 | 0.84–1.00% | 14–38% |
| 1 million files, 2 senders | J | 39,400–39,600 | 1.3–1.4 | 2.0–2.3 | 2.1–2.4 | 0.75–0.89% | 43–50% |
| Half of the load on one shard, one shard idle | E | 38,800–39,700 | 1.1–1.7 | 1.8–2.7 | 2.0–2.8 | 0.72–0.87% | 37–55% |
| 400 storage servers | F | 39,800–39,900 | 3.9–4.7 | 7.1–9.4 | 7.4–9.8 | 0.76–0.84% | 11–14% |
| 64 shards | G | 39,870–39,900 | 3.9–4.3 | 6.7–7.5 | 7.1–7.8 | 0.80–0.90% | 13–15% |

Frozen time is that of the server that was frozen longest. An operation that involves several servers
can wait longer.

In B, the coordinator copies for 60% of the time, and waits for a third of it to keep the source
frozen under 1%. In E, the busy simulated shard uses its whole core.

In F and G, the servers outnumber the cores. A barrier takes 30–45 ms, and the interval that this
requires sets the age.

| Maximum age while a node is down (D) | Killed (s) | Paused (s) |
|---|---|---|
| Coordinator | 5.4–6.5 | 11.9–12.2 |
| Another sender | 1.6–3.2 | 6.6–6.9 |
| Receiver | 2.1–3.3 | 10.8–15.9 |

A lost coordinator costs at least the 4 s of its lease, and a paused node the 4 s timeout of a call.

![Point age through a coordinator failure and a link outage](point-age.png)

The plot is the median run of A. Pipe a run's output to `python -m benchmarks.plot FILE` to draw it.

## Throughput

| Case | Run | Rate | Share of roofline |
|---|---|---|---|
| Catch-up of 20 million records, 10 million files | C | 742,000–1,059,000 records/s | 22–32% |
| The same with 91% folded into resync flags | C | 887,000–1,100,000 records/s | 18–22% |
| Catch-up of 2 million records, 2 senders | J | 405,000–460,000 records/s | 39–44% |
| Catch-up with 1 sender and 1 receiver, one core each | H | 298,000–340,000 records/s | 43–49% |
| The same with 8 of each | H | 1,266,000–1,373,000 records/s | 23–25% |
| Initial sync, 2 million files of 1 KiB | I | 280,000–296,000 files/s | 24–25%, of the link |
| Initial sync, 10 million files of 64 bytes | B, C (six runs) | 358,000–602,000 files/s | 25–42% |
| 13.6 GB in incompressible files of 8 MiB, from `resume` to the point | L | 8.2–9.0 Gb/s | 82–90%, of the link |

Catch-up is timed from the end of a link outage until a point contains the whole backlog, with the
load running. Its roofline counts one scan per record and one copy per changed inode;
there are 0.14–0.27 of those per record. Initial sync includes the start of the nodes.

Eight senders catch up 3.9 times as fast as one. Of their 7.4–8.1 s, 1.0–1.5 s pass before the cut,
and they are 60% busy: the simulated servers that they read also serve the load, and the busiest use
70–80% of a core. Small files also lose time because TLS and hashing contend for the GIL. With large
files, the copy step alone uses 88–94% of the link, and 0.6–0.9 s precede it.

Folding 864 million records into resync flags runs at 6.6–7.1 million records/s, which is 46–50% of
the roofline with one core per shard, and gives 717–725 MB of flags (`python -m benchmarks.folding`,
which folds one segment of each shard's log repeatedly).

**Projected:** six hours of this load are 1.7 billion records. At C's rate for folded records they
take 26–32 minutes, or 28–35 with the records that arrive meanwhile. That assumes as much merging as
in C.

## Cost

| Client latency at 40,000 changes/s (A) | p50 (ms) | p99 (ms) | p99.9 (ms) |
|---|---|---|---|
| Without replication or a change log | 81–128 | 255–510 | 337–924 |
| With replication | 128–231 | 394–1,294 | 531–2,208 |

The simulator's servers are single Python processes near saturation, so these latencies do not
predict those of a real file system.

| Measure | 1 million files (K) | 10 million files (B and C) |
|---|---|---|
| Publication, p50; its lower bound is the 4 ms round trip | 16–18 ms | 21–23 ms |
| Publication, p99 | 21–30 ms | 48–75 ms |
| First new point after all senders and receivers are killed and restarted | 1.4–1.9 s | 1.8–2.4 s |
| Link traffic under load | 28–29 MB/s | 47–53 MB/s |
| Link bytes per change, beyond the new chunks in the repository | 37–38 | 40–41 |
| Peak memory of a sender under load | 360–370 MiB | 349–381 MiB |
| Peak memory of a receiver under load | 725–761 MiB | 1,369–1,528 MiB |
| Peak memory of a sender in catch-up, of 2 and of 20 million records | 405–434 MiB | 624–665 MiB; folded, 787–856 |
| The same of a receiver | 243–251 MiB | 924–1,076 MiB; folded, 1,245–1,438 |

The checkpoint is rewritten 167 times per second. Of the 1,001 points of B that sent it, 999 sent one
file and 2 sent two; the count includes a successor that still had its temporary name. Traffic and
age grow during a long run, because each window resends the last chunk of every growing log.

## Other tools

```sh
python -m benchmarks.peers --changes 250000   # For tmpfs, add --directory /dev/shm.
```

Each tool starts with a replicated tree of 1 million files. While it is paused, the same trace of
250,000 changes is replayed into its own source. The table gives the time to drain that backlog.

| Tool | ext4 (s) | Cores used | tmpfs (s) | Cores used | Wrong files |
|---|---|---|---|---|---|
| fidsync, 8 senders and 8 receivers | 1.0–1.2 | 4.4–4.8 | 1.1–1.4 | 4.4–5.0 | 0 |
| rsync 3.5.0 | 72–75 | 0.5 | | | 0 |
| 32 rsync processes, on disjoint directories | 8.6–11.8 | 3.2–4.4 | 1.9–2.2 | 9.2–11.2 | 0 |
| The same within the host | 10.7–12.0 | 3.5–3.7 | 0.8–0.9 | 23.1–23.8 | 0 |
| 32 lsyncd 2.2.3 processes, on disjoint directories | 23.5–24.1 | 13.1–13.8 | | | 0 |
| The same with an inotify queue of 1,024 events | | | 7.3–7.9 | 7.3–8.7 | 0 |
| SeaweedFS 4.09 `filer.sync`, within the host | 35.5–39.7 | 4.8–4.9 | | | 0 |

By the medians, fidsync is 9.8 times as fast as the fastest other tool on ext4, and on tmpfs 1.6
times as fast as the fastest that crosses the link. Within the host, rsync on tmpfs is 1.5 times as
fast as fidsync. The ext4 volume has no journal and is mounted with `discard`. It deletes only about
20,000 files/s, so expect a smaller lead on a faster disk.

Each time includes the write-back to the disk, and fidsync's includes starting `fidsync resume`.
rsync and lsyncd cross the same link as fidsync, to an rsync daemon without encryption.

rsync scans both trees, so its time grows with the number of files. lsyncd compares each event with
those that it has queued, and falls back to a full rsync when the inotify queue overflows, by default
at 16,384 events. SeaweedFS stores small files in the filer and syncs 128 at a time. Its version 4.18
drops renames and leaves 64,175 wrong files; upstream fixed that in 4.33, which was not measured.

## Commands

Restoring 1 million files to tmpfs takes 10.4–12.9 s, and `rsync -aHAX` of the same tree takes
50.9–52.5 s. That is 3% of the rate at which 32 cores could create files if the file system scaled
perfectly. For 100,000 files, the times are 3.2–4.1 s and 4.6–5.5 s.

These are wall times, including start-up, from `python -m benchmarks.NAME --files N --directory
/dev/shm`. Both benchmarks ran at both sizes at once.

| Command | Benchmark | 100,000 files (s) | 1 million files (s) |
|---|---|---|---|
| `points`, `ls`, `history` or `restore` of one file | `recovery` | 0.7–1.1 | 0.5–1.4 |
| `diff` | `recovery` | 1.3–1.4 | 1.9–2.9 |
| `mirror`, first copy | `recovery` | 3.4–4.1 | 12.3–15.4 |
| `mirror`, 1,000 changes | `recovery` | 1.4 in each run | 1.7–3.1 |
| `verify` | `recovery` | 2.1–2.2 | 3.6–4.8 |
| `verify --against-source` | `recovery` | 3.3–4.5 | 7.3–9.7 |
| `sync`, `pause`, `resume` or `limit` | `failover` | 0.2–0.5 | 0.3–0.5 |
| `status` | `failover` | 0.7–1.1 | 0.8–1.0 |
| `check`, `hold`, `release`, `prune`, `promote` or `deregister` | `failover` | 0.7–1.4 | 0.5–1.2 |
| `failback` from a point | `failover` | 3.2–4.3 | 19.9–25.7 |

`status` takes 2.5–3.0 s when it rolls up a flagged backlog of 8.1 million records
(`python -m benchmarks.status`; three calls in one run).

| Extreme (`python -m benchmarks.recovery_extremes --file-mib 2048`, tmpfs, 24 cores) | Time to a point (s) | Sent (MB) |
|---|---|---|
| Depth 500, and 65,000 links to one file | 1.0–1.2 | 0.06 |
| Create a file of 2 GiB | 4.4–5.7 | 2,151 |
| Overwrite 4 KiB in that file | 0.6–0.7 | 1.05 |
| Create 8 million entries in one directory | 14.4–17.9 | 5.3 |
| Rename that directory | 0.6 in each run | 0.01 |
| Remove 1 million entries | 2.5–3.0 | 0.9 |

Restoring that tree takes 96–117 s.

## Simulator

With `python -m benchmarks.simulator --files 500000 --duration 5`, the simulator alone completes
85,000–89,000 of 100,000 offered changes/s, and creates 120,000–147,000 files/s. At 40,000 changes/s,
a barrier freezes it for 7.3–9.3 ms.

## 200 million rows

`python -m benchmarks.repository_scale` on 8 cores and ext4, with 8 compacting processes. It
builds the tables of 67 million synthetic files, without packs, and then publishes 400 windows of
100,000 rows. One such window is about a second at 40,000 changes/s. Half of its files are new, and the
age of the others is log-uniform. The run ends by checking the FID and point ID of every row.
Each figure covers three runs.

| Measure | Build | Steady windows |
|---|---|---|
| Rows published per second | 4.3–5.0 million | 300,000, as offered |
| Manifest commit, p50 | 3.8–4.1 ms | 4.8–6.0 ms |
| Manifest commit, p99 | 18–30 ms | 17–23 ms |
| Largest manifest | 113–123 KiB | 125–128 KiB |
| Most runs | 403–451 | 497–512 |
| Compaction finished, after the last window | 75–78 s | 9–17 s |
| Write amplification of the tables | 4.0 | 13.5–14.2, including work left from the build |
| Published rows per CPU-second of compaction | 414,000–436,000 | 81,000–84,000 |
| Peak memory per process | 877–975 MiB | 980–1,020 MiB |

A file takes 12 bytes in `entries`, 17 in `inodes` and 20 per chunk in `chunks`. Names here have 64
random bits, and there are no xattrs.

| Read by one thread, from the page cache | Median |
|---|---|
| Open the newest point | 12–19 ms |
| Look up one name and its inode: first time; again | 40–49 ms; 2.1–2.4 ms |
| 100,000 inodes of files created together | 0.30–0.43 s |
| 500 inodes chosen at random | 1.66–1.68 s |
| The inodes of one steady window | 13–16 s |

**Scattered lookups are slow**: each decodes a row group, about 3 ms per file. Replication looks up
only existing files that may have changed without a record, written files over 64 KiB, and the files of
a comparison. Renames, creations and deletions need no lookup. Plan one more receiver core per 100
large, unrelated, old files that are modified per second. On S3, each row group is one more request.

## Projection

Only the first column is measured. **The other two are projected** from the bytes per row above.

| | Measured | Projected | Projected |
|---|---|---|---|
| Files; data | 67 million; none | 2 billion; 4 PB | 10 billion; 40 PB |
| Rows, at most | 200 million | 10 billion | 68 billion |
| Tables, without history | 3.3 GB | 175 GB | 1.3 TB |
| Runs | 403–451 | 9,500 | 65,000 |
| Largest manifest, with 3,600 points in the projections | 113–128 KiB | 0.2 MiB | 0.5 MiB |
| Changes per second | 120,000 | 40,000 | 400,000 |
| Cores for compaction | 3.6–3.7 | 1.1–1.2 | 13–14 |
| One rotation that finds the dead rows of `chunks` | not run | 32 hours | 11 days |

The core counts use the rate of the steady windows, 1.0–1.1 million rewritten rows per CPU-second, and
assume a write amplification of 13 and 15. The first comes from running the real compaction policy on
scaled-down keys: `python -m experiments.compaction_levels --files 2000000000 --windows 20000`.

Known limits at these sizes:

- Merges into level 2 are serial within a table. That limits compaction to an estimated 300,000
  changes/s, so the last column needs those merges split by key range.
- Each process that reads the tables loads all run descriptors, one per million rows.
- The space of deleted files returns only after one or more rotations. `fidsync prune` does not wait.
- A garbage collection pass lists every object. 4 PB is over 100 million packs, so a pass takes hours.

## Soak

`python -m benchmarks.soak --directory /dev/shm` on 6 cores and tmpfs: 2 senders, 2 receivers, no link
delay, cuts as fast as possible, and 5 s of retention. A client makes 100 changes/s to 20,000
incompressible files of 32 KiB on average. Each row covers 1,000 points; memory and objects are the
maximum of 10 samples. There was one run, and `verify --against-source` passed at its end.

| Up to point | Time per point | Sender | Receiver | Objects | Stored bytes per retained byte |
|---|---|---|---|---|---|
| 1,012 | 145 ms | 180 MiB | 429 MiB | 617 | 1.06-1.20 |
| 2,023 | 162 ms | 181 MiB | 465 MiB | 600 | 1.12-1.22 |
| 3,035 | 142 ms | 181 MiB | 487 MiB | 669 | 1.12-1.21 |
| 4,049 | 130 ms | 181 MiB | 491 MiB | 659 | 1.12-1.23 |
| 5,064 | 109 ms | 181 MiB | 483 MiB | 875 | 1.11-1.24 |

A restart of all senders and receivers took 1.1 s to the first new point before the run, and 1.0 s
after it. Repacking wrote 5.5 GB, about three times the data that the client wrote.
