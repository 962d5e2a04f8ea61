# The window on separate machines, with local lookups

## Question

[Before](faults-at-full-size.md), tasks mostly waited for lookups in other hosts' caches. Each host now copies the runs of its ranges, compaction is tiered, and the scan starts at the barrier.
One machine has no other hosts' caches, and carries only half of the load. Is the p99 age over 30 minutes now 10 s, and what limits it?

## Set-up

One run of 22767d2 on the [56 machines](window-steps-4-to-6.md), with 10 million initial files and points kept for 60 s. Without fidsync, the link carried 2.4 GB/s and the store took 1.45 GB/s.
The initial sync took 46 s. At the end, `verify --against-source` passed in 197 s.

**It ran beside [a second run](800-million-records.md) of over 400 cores, which was a mistake.** The machines' hosts are shared, and 21 of the 260 cores were stolen, against 10 in the
[earlier run](faults-at-full-size.md). Single storage hosts lost up to 68%. How much of that the second run caused is unknown, so the two ages do not compare the two versions.

## Results

| Seconds | Median | p99 | Maximum | Limit |
|---|---|---|---|---|
| Age of the newest complete point | 14.8 | **31.7** | 37.3 | 13.5 |
| Window | 8.6 | 21.1 | 24.2 | 2.3 |
| Between cuts | 11.9 | 20.0 | 20.3 | 11.2 |

The goal is missed. 142 of 146 windows were complete. The p99 age in each tenth was 28, 17, 19, 26, 32, 26, 26, 29, 34 and 36 s.
The clients made 38,400 changes/s, and ended 51 to 147 s behind their schedule at p99, so the simulated source was saturated too. Senders used 4.3 cores and receivers 7.4.

| Phase | Starts (s) | Half | 90% | Last | Last, worst | Spans per window; mean (s) | Time of their threads |
|---|---|---|---|---|---|---|---|
| Cut | 0.04 | 0.93 | 0.93 | 0.93 | 2.24 | 1; 0.91 | the source 49%, other 33%, computing 19% |
| Scan | 0.38 | 0.60 | 0.86 | 1.10 | 3.45 | 12; 0.26 | the source 67%, computing 27% |
| Open | 1.02 | 1.25 | 1.25 | 1.25 | 12.25 | 1; 0.21 | commits 74%, the source 23% |
| Inode | 1.37 | 3.64 | 4.76 | 5.08 | 17.78 | 24; 2.38 | lookups 56%, the source 27%, uploads 11% |
| Reduce | 1.40 | 1.56 | 1.76 | 1.80 | 12.96 | 20; 0.18 | other 63%, computing 19%, store writes 18% |
| Chunk | 2.51 | 6.95 | 7.38 | 7.55 | 20.20 | 139; 1.31 | uploads 52%, the source 28%, lookups 14% |
| Publish | 7.65 | 8.00 | 8.00 | 8.00 | 24.16 | 1; 0.38 | commits 97% |

## What limits it

1. **The barrier.** It took 112 ms, against 45 ms in the earlier run, because it waits for the slowest of 400 servers. The freeze budget of 1% then spaces cuts 11 s apart, which alone rules out the goal.
   It also means that a cut is rarely due during a publication, so the overlap seldom applies.
2. **The chunk tasks**, which end 2.5 s after the inode tasks. They wait for uploads and for the source.
3. **Lookups**, which are faster than before but grow with the tables:

| | First 280 s | Last 290 s |
|---|---|---|
| Window, median (s) | 7.5 | 10.7 |
| Inode task (s); its share of lookups | 2.05; 46% | 2.86; 62% |
| `LookupInodes`: median; p99 (ms) | 81; 707 | 115; 1,189 |
| Store reads per second | 84 | 447 |
| Receivers: busy cores; memory (GiB) | 6.2; 44 | 9.2; 61 |
| Stolen cores | 18 | 26 |

The earlier run's median lookup took 297 ms. `inodes` grew from 10 to 50 million rows. **Neither the window nor the memory is shown to level off**, and the source of the added store reads was not identified.
