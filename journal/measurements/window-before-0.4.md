# The window before 0.4

The starting point for the redesign of the window, measured at 8e32891 on the simulator. An age is that of the newest complete point.

## Separate machines

The lab workload ran at 40,000 changes/s (277 MB/s) in four trees with `--skew 0.5`, on 10.1 million files. The 44 virtual machines
had 236 cores, and the two sites were 4 ms apart. Only the retention, 60 s, differed from the defaults. Each run of `benchmarks.sites` was made once.

| Machines | Count × cores | Processes | Busy cores |
|---|---|---|---|
| Metadata servers | 4 × 4 | 8 | 4.7 |
| Storage servers | 10 × 8 | 400 | 25.9 |
| Clients | 4 × 8 | 4 trees | 7.0 |
| Senders | 6 × 4 | 12 | 5.9 |
| Receivers | 6 × 8 | 12 | 4.8 |
| S3 gateways, on the receivers' machines | | 6 | 2.3 |
| SeaweedFS 4.18 with one copy: master and filer | 1 × 8 | | |
| Its volume servers | 12 × 2 | | |
| Observer | 1 × 4 | | |

Measured alone, the link delivered 1.44 GB/s and the store accepted 1.03 GB/s. The store answered a small write in 18 to 49 ms, and a metadata
read in 4 to 7 ms. Other tenants took 23 to 36 cores, more on some machines than on others, which a real site would not suffer.

| Run | Age: median; p99 (s) | Complete windows | `verify --against-source` |
|---|---|---|---|
| 165 s with 400 storage servers | **64; 119** | 1 of 6 | Passed, after 455 s on one host |
| 125 s with 20 storage servers | 64; 106 | 0 of 5 | Not verified |
| The following 200 s, after a pause of 60 s | 114; 206, ending at 114 | 0 of 6 | Not verified |
| 20 servers at 35,000 changes/s: without existence checks, with probes delayed by 10 s, twice as many tasks and `window_budget_seconds = 60` | 25; 44 | 6 of 6 | Stopped after 560 s |

Fewer storage servers hardly helped, and neither did removing the evident waits suffice.

### The limit

| Term | Seconds |
|---|---|
| The interval between cuts: barriers of about 100 ms (63 to 273) within a budget of 1% | 11 |
| That interval's 3.0 GB at the store's rate | 3.0 |
| The cut, and four rounds of store requests | 0.3 |
| **The least peak age** | **14** |

Cuts at intervals of 1 s would lower it to 1.6 s. No catch-up after the pause could have taken under 46 s.
The initial sync stored 16.4 GB in 294 s (34,000 files/s), against 16 s at the store's rate.

### Phases

The run with 400 servers, as medians of five windows. A time is in seconds since the window began, and a share is of the 12 processes.

| Phase | Start | Half finished | 90% | Last | Tasks | Mean task (s) |
|---|---|---|---|---|---|---|
| Cut and open | 0 | | | 1.2 | | |
| Scan | 1.3 | 2.0 | 2.6 | 3.8 | 16 | |
| Reduce | 4.0 | 5.1 | 5.7 | 6.4 | 12 | |
| Inode | 4.0 | 12.1 | 14.1 | 14.5 | 30 | 7.4 |
| Chunk, including backfill jobs | 5.1 | 22.3 | 23.3 | 23.7 | 112 | 4.2 |
| Publish and clear | | | | 24.6 | | |

Only the scan has a long tail. In three of the five windows it ended on the same machine, which lost half of its CPU time to other tenants.
No machine was regularly last in another phase. Senders judged a receiver or another sender slow on 24 occasions.

### Waits

From samples 100 ms apart, over the entire run. Only the store used a disk.

| Processes | Computing | Idle | Waits |
|---|---|---|---|
| Senders, with 400 servers | 47% | 21% | 11% for uploads, 11% for the source, 9% for lookups |
| Senders, with 20 servers | 27% | 23% | 23% for lookups, 19% for uploads, 7% for the source |
| Receivers, with 400 servers | 30% | 42% | 18% for store writes, 6% for the caches of other hosts, 3% for store reads |

| Request, with 400 servers | Rate (1/s) | Mean (ms) |
|---|---|---|
| `LookupInodes` | 1 | 1,994 |
| `HashRanges` | 4 | 801 |
| `PutObject` | 28 | 341 |
| A write to the store | 60 | 113 |
| `ProbeStorage`, although nothing had failed | 79 | 63 |
| `ReadData` | 1,590 | 6 |
| `ListRanges` | 794 | 3 |
| Every call of the senders | 4,388 | |

## One machine

The machine had 32 otherwise idle cores. The commits alternated three times, and every run was verified. 0f40599 is from before the bug fixes.
Both benchmarks ran with `--files 1000000 --duration 30`.

| Measure | 0f40599 | 8e32891 |
|---|---|---|
| `benchmarks.lab steady` into a directory: p99 age (s) | 6.9, 3.7, 4.2 | 4.2, 5.0, 3.9 |
| `benchmarks.lab catch-up --outage 30`: multiple of the link's minimum | 2.1, 1.6, 1.7 | 1.7, 1.7, 2.0 |
| `benchmarks.lab`: initial sync (s) | 25, 19, 19 | 22, 22, 23 |
| `benchmarks.backup_site steady`, 20 ms per S3 request, 16 receivers: p99 age (s) | 3.3, 2.9, 2.8 | **6.2, 8.4, 6.9** |
| The same, 4 receivers | 3.0, 2.4, 2.6 | 7.4, 8.4, 7.5 |

The set-up that `benchmarks.rehearsal` now has by default, half the lab workload with 100 ms per store request, was run and verified twice for 80 s.
Its median ages were 11.0 and 11.9 s and its maxima **17.2 and 17.4 s**, with just 3.4 cores busy in senders and receivers.
Cuts every second, 0.2 s on the link and four store rounds would allow less than 2 s.

One verified run of 7 minutes imitated Lustre, with barriers of 5 s, mounts of 40 s and the settings from `init`. At a quarter of the lab
workload, with 8 storage servers and a directory as the store, the age had a median of 132 s and a maximum of 211 s.
