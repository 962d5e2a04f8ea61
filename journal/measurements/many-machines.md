# Many machines

## Question

On one 32-core host, eight senders caught up only 3.9 times as fast as one. The simulated servers, the
load, the link emulator and both sites share that host's cores, so it cannot show whether fidsync or the
host is the limit. It also cannot hold 100 million files, which need about 90 GB in the simulator, or
generate 160,000 changes/s. With source servers, clients, senders, receivers and a distributed S3 store
on separate machines, in two sites 4 ms apart:

1. Do 16 senders and receivers catch up 6.5 times as fast as 2?
2. Is the p99 age within 10 s with 100 million files, 32 shards and 160,000 changes/s?
3. Is the age within 20 s after a power loss of a sender's machine, a receiver's and an S3 node?
4. Does a restart take as long with 100 million files as with 1 million?

## Method

One run of 15 minutes at 2ba4bc6, on 94 virtual machines with 684 cores. Two deployments ran at
once, because populating the larger one takes minutes. Traffic passed through tunnels that cost about
one core per store machine, and up to 20% of a machine's CPU time was stolen by other tenants.

| Machines | Source | Clients | Senders | Receivers | MinIO |
|---|---|---|---|---|---|
| A: 32 shards, 32 storage servers, 16 senders and receivers | 16 | 8 | 8 | 8 | 12 |
| B: 16 shards, 16 storage servers, 1 million files; one backup with 16 of each, one with 2 | 8 | 4 | 8 | 8 | 12 |

MinIO had erasure sets of 3+1. That build lacks the [quorum fix](../decisions/minio-conditional-writes.md), so the
check was overridden with `FIDSYNC_MINIO_HAS_QUORUM_FIX=1`, which is acceptable only for disposable data.
Each client process had its own tree on 8 shards, with its own checkpoint file.

```sh
sites() { python -m benchmarks.sites "$@"; }   # Needs the AWS_* variables of the store.
sites configure DIR --source HOSTS --senders HOSTS --receivers HOSTS --nodes 16 --nodes 2
sites store INDEX HOST:9000/DIRECTORY...       # On each store host.
sites start DIR/16.toml HOST                   # On each source, sender and receiver host.
sites populate DIR/16.toml 0 1 2 3 --files N   # On each client, with its own tree numbers.
sites load DIR/16.toml 0 1 2 3 --rate 5000
sites ages DIR/16.toml                         # Or: catch-up DIR/16.toml DIR/2.toml
sites restart DIR/16.toml HOST UNIX_TIME       # With: first-point DIR/16.toml UNIX_TIME
```

## Results

**All four targets were missed, and neither backup was verified**: `verify --against-source` on B had
printed nothing after 90 s, when the machines were stopped.

| Question | Result |
|---|---|
| 1 | B, 10 to 11 million records under 40,000 changes/s: 320,000 records/s with 2 nodes and 699,000 with 16, or 2.2 times. In the second round, 16 nodes reached 94,000, and 2 had not finished after 160 s, which include a restart of their receivers. |
| 2 | Populating stopped at 59 million files, because replication followed at only about 200,000 files/s. The clients achieved 159,700 changes/s for 335 s. Windows grew from 20 to 90 s and became partial. The age reached 325 s and was still rising. |
| 3 | Not measurable, because the age was already over 20 s. On B, during a catch-up, the lease moved 3 s after the power loss of the coordinator's machine. That window's tasks continued through the losses of a receiver's machine and an S3 node, but it was not published in the next two minutes. |
| 4 | Without load: 1.9, 1.9 and 2.0 s on B, and 4.3 and 3.0 s on A with 59 million files and compaction in progress. |

During the load on A, no shard was cleared beyond the published position, and no point ID decreased.
Receivers were restarted once in that period, and maintenance was paused on most of them twice.

## The limit is fidsync's use of the store

The sampled sender machines were about a third busy. Opening a plan, which is one commit, took 0.2 s on an idle
store and up to 7 s under load. Publishing took up to 43 s. Stack samples of the receivers showed:

| Cause | State |
|---|---|
| Every sender probed every receiver, and every node polled every receiver. Each call listed the store twice. | Fixed before the run: a result is shared for 0.3 and 1 s. |
| Abandoned probes piled up behind the lock of one key, up to 180 per machine. | Fixed during the run: one probe runs at a time. Later samples had about 5 or fewer. |
| Every reader of a new manifest wrote its second copy, and those writes waited for each other. | Reduced during the run: readers wait 1 s for the writer. It still happened when the store was slower than that. |
| Every receiver detects mass changes and measures link usage, so 16 read the same runs. | Open |
| A slow pass of the collector looks like a dead one, so nearly all receivers collected at once. | Open |
| The compactions of 16 receivers commit to the same chain as windows, and a publication that loses starts again. | Open. Inferred from the samples; conflicts were not counted. |
| Slow uploads are taken for a slow link, so inode tasks defer small files. Each then needs a lookup of its chunks, which is one more request to the slow store. Chunk steps took 30 to 54 s with a budget of 3 s. | Open. This feedback is probably why neither deployment recovered. |

None of the fixes was timed by itself, and together they did not restore the rate. Pausing maintenance on
14 of 16 receivers was followed by publications of 1.1, 6.7 and 3.9 s, but the chunk steps stayed long.

The next steps are to elect one receiver for the shared maintenance and monitoring queries, to let
compactions yield to a window's commit, and to copy a deferred small file without a lookup.

# The second run, after the leader, the cache and streaming

## Question

One machine with 128 GB holds about two minutes of the lab workload, and its 32 cores cannot generate 160,000 changes/s.

1. Do the age, the memory and the space level off during an hour of the lab workload?
2. With the causes above removed, does the catch-up rate follow the number of nodes?
3. What is the highest rate that is sustained with 100 million files, and what limits it?
4. What do power losses, a partition and a slow disk cost at that rate?
5. Does a backlog of 800 million records drain in bounded memory?

The load rises in steps, and the machines for 400,000 changes/s are added only if 160,000 are sustained.

## Method

Up to 106 virtual machines with 428 cores, as two deployments: one with 8 shards, and one with 32. The store was SeaweedFS
4.18, which passes `fidsync check`: one master and filer, 12 to 26 volume servers with two replicas, and a gateway on each
receiver's host. It did not fsync, and its power loss dropped no writes. [Performance](../../docs/performance.md#many-machines)
has the last runs.

The machines were much slower than a real site. Round trips within one took over 2 ms, and up to a quarter of a machine's
CPU time was often stolen. Beside the load, writing 1 KB took 40 to 100 ms, and 4 MiB 200 to 400 ms. A barrier took 15 to
50 ms with 8 shards, and 70 to 350 ms with 32.

## Runs that failed

Nodes were restarted with new code during both, so they are not results. Both backups equalled their sources afterwards.

| Load | What happened |
|---|---|
| The lab workload, 10 million files | The clients reached only 31,000 to 35,000 changes/s. At 20,000, for 32 minutes, the sampled age had a median of 56 s and a maximum of 234. With the fixes below and `window_budget_seconds = 10`, it was 27 and 43 s for 105 s. Then the store was full. |
| Small files at 160,000 changes/s, from 7 million files | The median age was 52 s and the maximum 126 s, for 7 minutes. Then the store was full. Once it had grown, 121 million records were published in 217 s, but 4.9 million small files were deferred. Complete points were still minutes old after 18 minutes. |

I sized the stores for about 2 minutes of garbage. On the lab workload, deleted data returned after about 7 minutes, because
one merge of `chunks` into level 2 took 26 to 110 s. SeaweedFS then kept up to 30% more until its vacuum.

Not run: 100 million files, 400,000 changes/s, and 800 million records.

## Loops that it found

Each was seen in timings or stack samples. The fixes were deployed during the runs, and **none was timed by itself**.

| Loop | State |
|---|---|
| A late window had the same 3 s for small files, and none beside a slow job. Deferred files were copied 300 per task, which wrote thousands of runs, which slowed every lookup. | The time grows with the window, small files have an equal share beside a job, and tasks are larger. A stream of small files can now take half of a job's link. |
| Opening a job scanned `pending`, which had 19 million resolved rows: 13 s. Measuring it stalled each cycle for 9 s. | The manifest's FID sets are looked up. |
| A publication of thousands of runs took over 5 s, so its leader was replaced. Publications then took 22 and 42 s, probably from conflicts with the new leader. | A large commit has more time, and writes its pages concurrently. |
| While the leader was slow, nodes polled all receivers, and all 16 measured the link usage. | Only the leader does. |
| A compacted run was cached by its writer, but lookups asked another host, which read the store. | The writer sends it there. |
| 11% of the receivers' handler samples waited for the lock of the telemetry. | It has none. |
| Lookups in level 0 fetch row groups from other hosts, run by run. One took 11 s. | Reduced: searches are concurrent, and the FIDs are cached. Routing by key range is not built. |
| A window beside a job defers files. The next one has twice the data, misses its budget and opens another job. | Reduced [after these runs](../decisions/streaming.md#the-lab-trial-with-seed-35000-still-fails). The estimate for extending a window includes the slow small spans, and is too low. |
| Every node polls every node and shard: 1,700 calls/s with 32 of each. Probes add up to 300. | Open |
| Each reduce task reads a part of most weight runs, so its cost grows with the backlog: 15 s at 121 million records. | Reduced by caching the footers. It would still dominate at 800 million. |

`verify --against-source` took 20 minutes for 23 million files. One host lists the chunks for all, and the check of the parent index
reads the store without a cache.
