# Step 7 by itself, and the cases that became worse

Step 7 [overlaps](../decisions/overlap.md) the next cut and scan with a publication. b17e983 precedes it, and 9ef3939 has it. cdfbf96 adds, among other things, lookups in one round and tiered compaction.
All runs of the first three tables were on one machine with 32 cores, alternated, traced and verified. An *overlap* is a cut that starts during a publication.

## Small files: the goal of 2 s at p99 is missed

`benchmarks.backup_site steady --files 1000000 --duration 30 --receivers 16 --directory /dev/shm`, with 20 ms per request. The overlaps include the warm-up.

| Version | Age: median (s) | p99 | Overlaps of all cuts | Store requests/s | Cores | Of those, maintenance |
|---|---|---|---|---|---|---|
| b17e983 | 1.95, 1.84, 1.70 | 2.88, 2.79, 2.61 | None | 165, 149, 170 | 5.4, 4.3, 4.4 | 1.02, 0.58, 0.56 |
| 9ef3939 | 1.69, 1.64, 1.71 | 2.45, 2.38, 2.88 | 16/38, 10/39, 23/39 | 190, 188, 187 | 4.8, 4.6, 4.9 | 0.70, 0.71, 0.73 |
| cdfbf96 | 1.77, 1.59, 1.62 | 2.57, 2.22, 2.50 | 21/37, 9/38, 10/37 | 193, 198, 191 | 5.1, 5.0, 4.8 | 1.06, 1.06, 1.03 |

Step 7 shortens the median cycle from 1.19–1.38 to 1.07–1.09 s. The ranges of the age intersect. Cuts are at least 1 s apart, so the goal needs nearly every window to end within 1 s.
The longest cycles take 1.4 to 1.6 s. In cdfbf96, the median cut takes 0.20 to 0.25 s, an inode task 0.35, the chunk task 0.10 and the publication 0.17.

## Half the lab workload: the goal of 4 s at most is missed

`benchmarks.rehearsal --files 300000 --duration 40 --directory /dev/shm`, with 100 ms per request. The limit of the peak age is 1.64 s.

| Version | Age: median (s) | p99 | Maximum | Overlaps | Cores |
|---|---|---|---|---|---|
| b17e983 | 3.93, 3.47, 3.60 | 6.40, 4.89, 4.99 | 6.80, 5.07, 5.10 | None | 5.0, 4.1, 4.4 |
| 9ef3939 | 3.89, 3.62, 3.83 | 5.82, 5.09, 5.40 | 6.02, 5.29, 5.60 | 17/19, 18/18, 17/18 | 4.1, 4.2, 4.4 |
| cdfbf96 | 3.86, 3.64, 3.76 | 6.35, 5.08, 5.35 | 6.75, 5.25, 5.57 | 15/18, 17/18, 16/18 | 4.1, 3.9, 3.9 |

With `--tail`, the goal is 5 s, and it is missed too. The two versions are equal within the noise.

| Version | Age: median (s) | p99 | Maximum | Overlaps | Cores |
|---|---|---|---|---|---|
| 9ef3939 | 4.58, 4.10, 4.03 | 6.79, 5.96, 5.94 | 6.94, 6.30, 6.34 | 15/15, 16/17, 16/17 | 4.5, 3.9, 3.9 |
| cdfbf96 | 4.17, 3.76, 4.39 | 5.91, 5.29, 6.99 | 6.19, 5.45, 7.39 | 15/17, 12/17, 14/17 | 3.9, 3.8, 4.2 |

### Where the time goes

The second runs without `--tail`. Times are seconds from the start of a window, as medians.

| Phase | b17e983: starts; last | cdfbf96: starts | Half | 90% | Last | Last, worst | Time of their threads |
|---|---|---|---|---|---|---|---|
| Cut | 0.01; 0.06 | 0.00 | 0.08 | 0.08 | 0.08 | 0.12 | other 52%, the source 29%, computing 19% |
| Scan | 0.06; 0.12 | 0.03 | 0.07 | 0.08 | 0.08 | 0.12 | computing 63%, the source 29%, other 8% |
| Open | 0.06; 0.63 | 0.52 | 1.29 | 1.29 | 1.29 | 1.54 | commits 99% |
| Inode | 0.15; 0.84 | 0.54 | 1.04 | 1.36 | 1.36 | 1.57 | lookups 43%, uploads 34%, the source 12%, computing 11% |
| Reduce | 0.16; 0.36 | 0.54 | 0.71 | 0.74 | 0.74 | 0.93 | store writes 67%, other 21%, computing 11% |
| Chunk | 0.54; 1.77 | 1.02 | 1.89 | 2.15 | 2.15 | 2.57 | uploads 51%, the source 20%, lookups 16%, computing 12% |
| Publish | 1.78; 2.33 | 2.16 | 2.68 | 2.68 | 2.68 | 3.14 | commits 99% |
| Between cuts | 2.32 | | | | 2.15 | 2.43 | |

**Step 7 gains nothing here, and two of three rounds were 0.2 to 0.5 s worse at the maximum.** The cut is taken when the publication starts. It has been scanned after 0.08 s,
and then waits 0.45 s for the publication. The interval becomes 0.2 s shorter, and the window 0.3 s longer.

An untried remedy is to cut at the publication's expected end, less the duration of the last cut and scan. That should lower each age by about 0.45 s, and change nothing where
the cut and the scan take longer than the publication. It would not reach 4 s: the inode and chunk phases then remain, with 0.8 s each.

## The cases that became worse

[The previous entry](window-steps-4-to-6.md#what-became-worse) lists four. These runs compare 8e32891 with cdfbf96, on two cores of a busy machine.

| Case | 8e32891 | cdfbf96 | With compressed polls |
|---|---|---|---|
| An idle link, with one sender and one receiver (bytes/s) | 486, 609, 915 | 1,196, 1,400 | 852, 850 |
| `readers`, 50,000 open files (kB/s) | 64.4 | 65.4 | |
| The same, 20,000 | 64.4 | | 66.6 |
| `initial-sync --rate 400 --time-scale 0.1` (s) | 61.9, 60.5, 51.8 | 54.0, 60.6 | 60.7 |
| `resync`, with the same options: maximum age (s) | 9.0, 8.1, 6.9, 8.0, 7.9 | 7.9, 9.3 | 9.4, 8.5, 9.3 |
| Its duration (s) | 17.4, 17.4, 17.3, 17.0, 16.7 | 20.3, 30.2 | 28.5, 26.2, 26.3 |

**The idle link is a real regression, and partly fixed.** Counting the frames by request showed two causes.

- Monitoring's polls were not compressed, and had grown from 222 to 650 bytes/s of payload, of which the nodes' settings were 342. They now use the connection's history, and take about 85.
- Each sender asks for the list of receivers four times a second, which is its check of the link. That costs about 330 bytes/s with TLS. It remains, because failover depends on it.

The rest depends on how many windows fall into the 10 s: 4 to 9, at about 400 bytes each.

**`readers` and `initial-sync` did not reproduce.** The first differs by 2 to 3% in two pairs, and the ranges of the second intersect.

**`resync` is worse, and neither fixed nor fully diagnosed.** It took longer in all five pairs, 1.5 times at the median. Its maximum age was 1.2 to 2.5 s higher in three, and within 1.2 s in the others.
A sixth pair ran at the same time on separate cores, with later fixes merged. It had equal ages (6.5 s), and took 17.2 and 19.4 s in five and six windows of about 3.3 s. A traced run of 30 s had eight such windows.
So a window compares fewer inodes, although the size of a round (10,000 for each sender) and the walk's share of time are unchanged, and the pipeline of full walks is not used. The next step is to count the inodes of each round.

The other cases of `benchmarks.byte_costs --logs 1000 --log-size 200000 --appends 20 --maintenance 30 --files 100`, in bytes:

| Case | 8e32891 | cdfbf96 | With compressed polls |
|---|---|---|---|
| `logs` | 5,679,219 | 5,701,679 | |
| Stored per appended byte | 1.10 | 1.09 | |
| `netcdf` | 1,410,973 | 1,425,848 | |
| `overwrite`, five steps | 159,541, 160,031 | 164,893 | 163,798 |
| `copy` | 7,485, 5,882 | 8,191 | 7,661 |
| An idle step of those cases | 602–736 | 1,201–2,073 | 881, 1,318 |
| `initial-sync`: reads per inode | 1.0 | 1.0 | |

Each is 0.6 to 1.8 kB per step higher, which is about the growth of the idle step. No case sends more file data.

`benchmarks.idle_calls --duration 15` on four cores is still linear: 222, 417 and 646 calls/s with 4, 16 and 32 nodes, and 46, 44 and 37 store requests/s. It was not run with 64.
