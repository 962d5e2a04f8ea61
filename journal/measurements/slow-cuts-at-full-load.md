# Slow cuts at 40,000 changes per second

## The refused connection was a lack of memory

[The first run](../decisions/lustre-costs.md#the-interval) had failed after 397 s, without a log. We repeated both rows at fee87e2, with the default lifetime of outputs and
`--rate 40000 --nodes 4 --storage-processes 8 --directory /dev/shm`, on 32 cores with 128 GB. Both ran out of memory, and processes of simulated servers ended by SIGKILL. We did not read the kernel's log.

| Barrier; mount | No memory after | Source | Repository | The rest, mostly processes |
|---|---|---|---|---|
| 1 s; 10 s | About 340 s | 55 GB | 47 GB | About 25 GB |
| 5 s; 40 s | About 560 s | 62 GB | 41 GB | About 25 GB |

The first run kept outputs for 300 s, and so needed more. Neither of these gave an age. We had expected 25 GB for the source, as on 8 storage servers without
slow cuts, and did not find out how much of the rest is held by snapshots or by 400 logs. The benchmark now stops with a message before memory runs out, and can keep its repository on a disk.
`benchmarks.sites configure --lustre 5 40` selects the profile for several machines.

## The frozen share

The 4.3% and 4.4% were of fixed periods, which can have one barrier more than intervals. The benchmark now divides the barriers by the intervals that follow them. We also
ran `compute_cut_interval` and `FreezeBudget` alone, for 20,000 barriers of the profile over 408 pools:

| Barrier; mount | Frozen | In the worst hour | Interval, barrier and mount: median; p99; maximum | Goal, with the window |
|---|---|---|---|---|
| 1 s; 10 s | 3.63% | 3.69% | 38; 43; 47 s | 60 s |
| 5 s; 40 s | 3.64% | 3.91% | 182; 205; 225 s | 230 s |

So a window may take 17 s and 25 s after the mount, for the goals to hold in 99% of the cycles.

## The agent's data

The three runs with 0.80, 1.11 and 1.26 GB/s had a quarter of the default data. With the default of 2.4 GiB in tmpfs, `benchmarks.agent --files 60000` read 1.37 GB/s and 48,900 inodes/s in one run of fee87e2.
The reader is unchanged.
