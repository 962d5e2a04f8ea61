# The window on separate machines, after steps 1 to 3

## Question

One machine has shown that fewer rounds of the store shorten a window. It cannot show what 400 storage servers, a real link and separate
caches add. [Before](window-before-0.4.md), the lab workload had a p99 age of 119 s there. What is it now, which phase limits it, and
does it catch up after an outage? The layout is that of the earlier run, so that the two compare.

## Set-up

The same 44 machines, 400 storage servers, 10 million files and lab workload, with one entry per host: 6 senders with 4 workers each, and
6 receivers with 8. Without fidsync, the link carried 2.35 GB/s. The store took 0.50 GB/s in a first test and 0.74 in a second, against 1.03 in the
earlier run. Other tenants took 25 to 35 cores. The three versions below ran one after another on one repository, each once. At the end,
`verify --against-source` on seven hosts found the last point equal to the source, after 247 s.

The initial sync took 295 s, as before. Steps 1 to 3 do not touch the walk.

## Results

| Version | Load (s) | Age: median; maximum (s) | Window (s) | Complete windows | Barrier (ms) | Limit of the peak age (s) |
|---|---|---|---|---|---|---|
| 8e32891, earlier | 165 | 64; 119 (p99) | 24.6 | 1 of 6 | 100 | 14 |
| Steps 1 to 3 (afb777f) | 120 | 43; 76 and rising | 29 | 3 of 3 | 170 | 20 |
| With concurrent handshakes (8fd5c8f) | 120 | 40; 79 | 19 | 1 of 4 | 130 | 15 |
| With the longer budget (a2504ff) | 120, after 75 | **24; 42** | 15 | 6 of 6 | 155 | 21 |

The third run is the only one that excludes the start of the load and of the processes. Its first 60 s had a median of 18 s and a maximum of 30 s.
So the window's fall from 19 to 15 s is probably due to warm connections, and the budget's own gain is that points are complete.

**Handshakes.** A fan-out connected to one server after another, at about 40 ms each on these busy hosts. `ReadObjects` had a p99 of 12 s, and a new
coordinator's first cut took 17 s. Workers made this worse: there are 24 processes, and each concurrent call needs its own 400 connections, which expired
after 60 s. Cold tasks also looked slow, so the coordinator lost its lease in the middle of a window. The handshakes now run in threads, and the
connections last for an hour. They still take the first minute to open. One connection per process and server would remove that.

**The budget.** A window deferred its data after 3 s, although the next cut was 13 s or more away. One was partial for 16 files. Its job then made
the next windows partial, and the age rose to 79 s. A window may now send for the time that it covers, if its rate shows that it will be complete.
That is the simplest form of step 6. The rule that it replaced allowed half of a window's delay, or all of it after a job.

### An outage of 60 s

The sites were partitioned under the load, and the following 210 s were measured.

| From the end of the outage to | Seconds | Limit |
|---|---|---|
| A complete point that was cut after it, with a backlog of 12.9 GB | 38 | 18 |
| An age within the earlier maximum | 38 | 27 |

At 8e32891 that did not happen within 200 s. The age peaked at 136 s. It did not return to its former level: its later peaks were 45 to 59 s, and windows took
18 to 32 s. The last two windows were partial. Writes were slow then: senders avoided four of the six receivers in turn, one receiver reported a slow cache disk, and
the fullest volume servers had 7 of 23 GiB left. The cause was not isolated.

## Where the time goes

The third run. Times are seconds from the start of a window, as medians. The starred window spans the outage.

| Phase | Windows | Starts | Half | 90% | Last | Last, worst | Spans per window; mean (s) | Time of their threads |
|---|---|---|---|---|---|---|---|---|
| Cut | 7 | 0.03 | 0.79 | 0.79 | 0.79 | 1.25 | 1; 0.73 | the source 58%, computing 27%, other 15% |
| Scan | 7 | 0.79 | 1.11 | 1.25 | 1.33 | 2.14 | 14.4; 0.36 | the source 51%, computing 30%, uploads 18%, other 1% |
| Open | 7 | 0.79 | 1.01 | 1.01 | 1.01 | 1.47 | 1; 0.22 | commits 85%, the source 13%, computing 2% |
| Reduce | 7 | 1.36 | 1.89 | 2.23 | 2.62 | 3.45 | 23.4; 0.54 | other 84%, store writes 10%, computing 6% |
| Inode | 7 | 1.37 | 5.32 | 6.91 | 7.08 | 12.19 | 25.6; 4.02 | the source 62%, uploads 16%, lookups 12%, computing 9% |
| Chunk | 7 | 3.90 | 12.39 | 12.88 | 13.19 | 77.37* | 204; 3.84 | uploads 69%, the source 15%, lookups 11%, computing 3%, admission 3% |
| Clear | 5 | 12.97 | 14.61 | 14.61 | 14.61 | 79.61 | 1.4; 0.05 | other 99%, computing 1% |
| Publish | 7 | 13.18 | 14.62 | 14.62 | 14.62 | 79.41 | 1; 1.51 | commits 99% |
| Confirm | 5 | 14.38 | 14.52 | 14.52 | 14.52 | 79.49 | 1; 0.15 | commits 90%, the source 7%, computing 3% |

| Phase | To the last, from half; from 90%; its worst (s) | Largest excess, in windows | Host most often last; its stolen CPU time |
|---|---|---|---|
| Scan | 0.34; 0.09; 0.21 | the source 7 | node25, 3 of 7; 11% |
| Reduce | 0.45; 0.10; 0.50 | other 7 | node15, 5 of 7; 34% |
| Inode | 2.16; 0.36; 3.33 | the source 3, uploads 2, lookups 2 | node24, 2 of 7; 5% |
| Chunk | 1.05; 0.31; 0.89 | a late start 4, uploads 3 | node25, 2 of 7; 11% |

| Process | During | Computing | Idle | Waiting for |
|---|---|---|---|---|
| Coordinator | The whole run | 24% | 16% | tasks 51%, commits 7%, the source 2% |
| Coordinator | Windows, up to the 90% | 27% | 0% | tasks 69%, the source 2% |
| Maintenance | The whole run | 22% | 67% | store writes 5%, other receivers 3%, other 3% |
| Maintenance | Windows, up to the 90% | 20% | 68% | store writes 5%, other receivers 3%, other 3% |
| Receiver | The whole run | 8% | 67% | store writes 20%, other 4% |
| Receiver | Windows, up to the 90% | 11% | 55% | store writes 28%, other 5%, store reads 1% |
| Sender | The whole run | 16% | 48% | uploads 19%, lookups 8%, the source 7%, admission 1% |
| Sender | Windows, up to the 90% | 22% | 27% | uploads 27%, lookups 11%, the source 10%, admission 1% |

| Request | Per second | Median (ms) | p99 | Maximum | In progress |
|---|---|---|---|---|---|
| call ReadData | 3,590.4 | 88.4 | 594.6 | 1,834.0 | 436.13 |
| call ListRanges | 1,087.3 | 105.1 | 771.1 | 1,834.0 | 163.65 |
| call HashTails | 233.8 | 192.8 | 1,296.8 | 1,414.2 | 63.93 |
| call ReadObjects | 762.6 | 57.3 | 192.8 | 250.0 | 50.29 |
| store write | 104.6 | 148.7 | 3,363.6 | 10,374.7 | 34.04 |
| call PutObject | 74.4 | 250.0 | 3,363.6 | 9,513.7 | 33.57 |
| handler PutObject | 76.5 | 192.8 | 4,000.0 | 10,374.7 | 32.30 |
| call ChunkTask | 9.9 | 2,181.0 | 7,336.0 | 8,724.1 | 24.19 |
| store read | 114.6 | 62.5 | 917.0 | 4,756.8 | 15.81 |
| call ReadCachedRanges | 276.6 | 14.3 | 176.8 | 1,834.0 | 7.11 |
| call InodeTask | 1.2 | 4,000.0 | 8,000.0 | 9,513.7 | 4.92 |
| handler HashRanges | 5.7 | 353.6 | 2,378.4 | 3,363.6 | 2.83 |

Senders had 5.1 busy cores and receivers 6.3, together more than the 10.7 of 8e32891. The storage servers had 33.

## What limits it

1. **The barrier.** At 125 to 170 ms within 1%, cuts are 12 to 17 s apart, so no window can reach an age of 10 s. That needs about 55 ms (step 5).
2. **Uploads**, with 69% of the chunk tasks' time. The chunk phase moves 5 GB in 9 s, which is 75% of the store's measured rate. It starts only when the
   first inode tasks end, at 3.9 s.
3. **Fan-out.** An inode task makes 3,000 to 6,000 calls of the source, most of them 400 for each pack of small files, and senders make 5,700 per second (step 5).
4. **`LookupInodes`**, with a median of 0.8 s, in the middle of each inode task (step 4). Publication takes 1.5 s.

## Other findings

- `verify` on several hosts failed on each host whose configuration had another path than the leading host's. Symbolic links let this run finish, and it is [fixed](../bugs/verify-used-the-leaders-configuration.md).
- Senders did not raise their limit on open files, which only the systemd unit and this run's scripts did.
