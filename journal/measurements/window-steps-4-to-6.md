# The window on separate machines, after steps 4 to 6

## Question

[After step 3](window-on-separate-machines.md), a barrier over 400 storage servers took 125 to 170 ms, which alone rules out an age of 10 s. One machine
cannot show what is left of it, because 400 servers there share the cores of everything else. How long is a barrier now, and which phase then limits the window?

## Set-up

The earlier layout with 24 volume servers in place of 12, so that 30 minutes fit: 56 machines with 260 cores. Settings are the defaults, except that points are kept for only 60 s.
Each version had its own cluster, and ran once.

| Version | Files | Age: median; p99 (s) | Window (s) | Barrier (ms) | Cores | Verified |
|---|---|---|---|---|---|---|
| After step 3 (a2504ff, 44 machines) | 10 million | 24; 41 | 15 | 155 | 11.4 | Yes |
| Relayed barrier and range owners (c2353f9) | 3 million | 22; 36 | | 130 | | Yes |
| Tasks by server (9a1cea8) | 10 million | 20; 29.5 | 14.4 | 80 | 14.2 | No, so this is only a guide |
| Combined lookups (489d3c7), 30 minutes | 10 million | **12.0; 54.9** | 7.1 | 73 | 14.5 | Yes, in 200 s |

The last cluster's link carried 3.3 GB/s and its store took 1.3 GB/s, against 2.35 and 0.74 for the first row. So a part of the gain is the hardware's.

## Thirty minutes

| Part | Complete windows | Age: median; p99; maximum (s) | Its limit | Window (s) | Barrier (ms) | Stolen cores |
|---|---|---|---|---|---|---|
| All | 198 of 202 | 12.0; 54.9; 68.4 | 9.0 | 7.1 | 73 | 16.4 |
| From minute 5, after the change of the store | 181 of 181 | 11.1; 25.0; 29.2 | 8.2 | 6.7 | 66 | |
| The last 10 minutes | 88 of 88 | 9.3; 17.4; 20.1 | 6.9 | 5.8 | 56 | 13.2 |
| The last 6 minutes | 60 of 60 | 8.2; 12.9; 14.1 | 6.2 | 5.5 | 50 | |

The goal of 10 s is missed in each. The age follows the barrier, which follows the CPU time that other tenants take from the storage servers' hosts: up to 48% at first.
A relayed round of calls that do nothing took 62 ms at the median on the first cluster (25 to 249), and a direct one 120 ms.

**The store stalled every 98 s at first**, and the age then reached 51 to 68 s. SeaweedFS had created its writable volumes together, so they filled together, and one server then took all writes.
From minute 5 on, a script kept 48 volumes writable, and the stalls ended. `benchmarks.sites` now does that. It is probably also the cause that the earlier run did not isolate.

The receivers' memory was 53 GB together after 10 minutes, and 57 GB at the end. The volume servers' free space was about 17 GiB each after 10 and 15 minutes, and 14 GiB after 33, just after the outage.
The clients kept their rate, but their p99 latency over the whole run was 6 to 25 s. The run has no figure without replication to compare that with.

### An outage of 60 s

It left 10.1 GB. A complete point that was cut after it followed in 21.3 s, and the age was then as usual. That is 2.1 times the 10.0 s that the store needs beside the load;
the goal is 1.5. No peak in the following 85 s exceeded 28 s.

## Where the time goes

The last 10 minutes. Times are seconds from the start of a window, as medians.

| Phase | Windows | Starts | Half | 90% | Last | Last, worst | Spans per window; mean (s) | Time of their threads |
|---|---|---|---|---|---|---|---|---|
| Cut | 88 | 0.05 | 0.60 | 0.60 | 0.60 | 1.98 | 1; 0.62 | the source 41%, other 39%, computing 21% |
| Scan | 88 | 0.62 | 0.74 | 0.89 | 0.99 | 3.01 | 10.3; 0.15 | the source 66%, computing 32%, other 2% |
| Open | 88 | 0.62 | 0.81 | 0.81 | 0.81 | 2.20 | 1; 0.20 | commits 78%, the source 20%, computing 2% |
| Inode | 88 | 1.17 | 2.84 | 3.36 | 3.64 | 7.21 | 24; 1.77 | lookups 85%, the source 8%, uploads 4%, computing 3% |
| Reduce | 88 | 1.17 | 1.29 | 1.33 | 1.35 | 3.48 | 12.5; 0.07 | computing 41%, store writes 33%, other 27% |
| Chunk | 88 | 1.89 | 4.67 | 5.01 | 5.23 | 8.97 | 85.5; 1.11 | lookups 44%, uploads 38%, the source 12%, computing 6% |
| Clear | 78 | 4.78 | 5.10 | 5.10 | 5.10 | 9.85 | 1.13; 0.10 | other 99% |
| Publish | 88 | 5.25 | 5.52 | 5.52 | 5.52 | 9.47 | 1; 0.31 | commits 96%, computing 3% |
| Confirm | 51 | 5.51 | 5.66 | 5.66 | 5.66 | 9.71 | 1; 0.17 | commits 82%, the source 13%, computing 5% |

| Phase | To the last, from half; from 90%; its worst (s) | Largest excess, in windows | Host most often last; its stolen CPU time |
|---|---|---|---|
| Scan | 0.22; 0.05; 0.77 | the source 84, a late start 3, computing 1 | node33, 20 of 88; 11% |
| Inode | 0.67; 0.17; 0.82 | lookups 54, the source 28, uploads 6 | node32, 42 of 88; 4% |
| Reduce | 0.06; 0.01; 0.13 | a late start 81, store writes 4, other 3 | node27, 46 of 88; 5% |
| Chunk | 0.47; 0.15; 0.98 | lookups 33, a late start 28, the source 16, uploads 11 | node32, 35 of 88; 4% |

| Process | During | Computing | Idle | Waiting for |
|---|---|---|---|---|
| Coordinator | The whole run | 25% | 8% | tasks 51%, commits 6%, the source 6%, other 5% |
| Coordinator | Windows, up to the 90% | 27% | 0% | tasks 60%, other 5%, the source 5%, commits 2% |
| Maintenance | The whole run | 44% | 42% | store writes 5%, other 4%, other receivers 3% |
| Maintenance | Windows, up to the 90% | 42% | 43% | store writes 6%, other 5%, other receivers 3% |
| Receiver | The whole run | 16% | 70% | store writes 10%, other 4% |
| Receiver | Windows, up to the 90% | 18% | 64% | store writes 13%, other 4% |
| Sender | The whole run | 15% | 53% | lookups 17%, uploads 8%, the source 7%, other 1% |
| Sender | Windows, up to the 90% | 18% | 40% | lookups 22%, uploads 9%, the source 8%, other 2% |

| Request | Per second | Median (ms) | p99 | Maximum | In progress |
|---|---|---|---|---|---|
| call ReadData | 930.6 | 34.1 | 250.0 | 1,542.2 | 42.81 |
| call LookupInodes | 62.6 | 297.3 | 1,296.8 | 2,378.4 | 23.45 |
| handler LookupInodes | 63.0 | 297.3 | 1,414.2 | 2,378.4 | 22.94 |
| call ListRanges | 743.0 | 20.3 | 125.0 | 458.5 | 19.78 |
| call PutObject | 82.6 | 162.1 | 648.4 | 2,000.0 | 15.30 |
| call HashRanges | 49.1 | 250.0 | 917.0 | 1,414.2 | 14.49 |
| store read | 412.9 | 24.1 | 148.7 | 1,681.8 | 14.44 |
| call ChunkTask | 12.5 | 1,090.5 | 2,378.4 | 3,363.6 | 13.99 |
| handler HashRanges | 49.2 | 229.3 | 917.0 | 1,834.0 | 13.43 |
| store write | 129.0 | 74.3 | 458.5 | 2,181.0 | 12.19 |
| handler PutObject | 82.5 | 105.1 | 500.0 | 2,000.0 | 10.40 |
| call ReadCachedRanges | 674.6 | 8.5 | 57.3 | 1,090.5 | 8.31 |
| call HashTails | 183.2 | 31.2 | 192.8 | 458.5 | 7.71 |
| call InodeTask | 3.4 | 1,681.8 | 3,668.0 | 4,362.0 | 6.17 |

## What limits it

1. **Lookups**, with 85% of the inode tasks' time and 44% of the chunk tasks'. In a profile of one receiver, over half of a lookup was the wait for other hosts' caches, tier after tier.
   This load's FID sequences are sparse, so most runs span the ranges of all owners. Local copies of the runs that a host keeps reading would remove those rounds.
2. **The barrier.** At 50 to 73 ms, cuts are 5 to 7 s apart, and the window must fit in the rest of 10 s.
3. **The cut and the scan** take 1.2 s before the first inode task starts.
4. **Cores.** Senders have 4.5 and receivers 11.8, of which maintenance has about 2.6. The goal is 6 for both.

## The steps by themselves

`benchmarks.rehearsal --storage-nodes 100 --senders 3 --receivers 3 --workers 4 --delay 0.02` on 32 cores, alternated and verified.

| Step | Size | Barrier (ms) | p99 age (s) |
|---|---|---|---|
| Before (cd18392) | 300,000 files, 40 s | 20, 23, 22 | 5.19, 4.69, 4.60 |
| The barrier (b364fdd) | The same | 11, 14, 15 | 3.52, 4.22, 4.28 |
| The same | 100,000 files, 20 s | 13, 46 | 3.99, 4.29; a third run hit a timeout of 160 s |
| Owners and tasks by server (9a1cea8) | The same | 16, 14, 16 | 6.84, 5.21, 5.36 |

The last step made one machine slower: the inode tasks' wait for the source fell from 52% to 9% of their time, and that for lookups rose from 14% to 81%. Combined lookups came after it.

With all of them (ac50ae2), `benchmarks.rehearsal --files 300000 --duration 40` has 100 ms per request. Three runs alternated with cd18392, and all were verified.

| Version | Age: median | p99 | Maximum | Store requests/s | `verify` (s) |
|---|---|---|---|---|---|
| cd18392; other tenants slowed its first run | 5.13, 3.95, 3.69 | 7.49, 5.75, 5.44 | 7.73, 5.85, 5.64 | 138, 176, 178 | 61, 50, 52 |
| ac50ae2 | 3.29, 3.28, 3.27 | 4.67, 4.69, 4.80 | 4.87, 4.85, 5.06 | 188, 180, 191 | 29, 29, 33 |

The chunk phase ends after 1.7 s, half of it in uploads, and the publication takes 0.5 s.

`benchmarks.idle_calls` with 4, 16 and 64 nodes: 261, 367 and 1,122 calls/s, and 53, 36 and 41 store requests/s.

### What became worse

8e32891 against 9a1cea8, in one or two pairs of scaled-down runs of all cases of `benchmarks.isolation` and `benchmarks.byte_costs`, on saturated cores. The other cases were equal within their noise.
[The next entry](window-step-7.md#the-cases-that-became-worse) examines them.

| Case | 8e32891 | 9a1cea8 |
|---|---|---|
| An idle link (bytes/s) | 465 | 961 |
| `readers`, with open files (kB/s) | 29 | 43 |
| `initial-sync` (s) | 54, 60 | 65, 66 |
| `resync`: maximum age (s) | 6.0, 6.7 | 6.4, 8.0 |
