# Small files on 64 shards

## Question

The design target is 400,000 changes/s on 64 shards, at a p99 age of 10 s. The simulator alone needs about 0.3 ms of CPU time per change, so one machine cannot even generate a third of that.
Which rate of small files does the replicator hold for 10 minutes on separate machines, does compaction keep up, and which phase limits it? At that rate, what does the loss of the coordinator's
machine cost, and that of the leader's?

## Set-up

One run, on 77 machines with 424 cores, in two sites 4 ms apart. The code is 44602d6 with the [shard relays](../decisions/shard-relays.md) (e80c10d) and compaction by density (5f0506b).
Settings are the defaults, except that points are kept for 60 s.

| Role | Machines × cores | Processes | Busy cores at 342,000/s | CPU time per change on one machine (µs) |
|---|---|---|---|---|
| Clients | 16 × 7 | 80 trees of 5,000 changes/s | 26.9 | 90 to 120 |
| Metadata servers, on tmpfs | 11 × 8 | 64 | 35.0 | 100 to 155 |
| Storage servers, on tmpfs | 12 × 8 | 72 | 32.8 | 50, and far more with small batches |
| Senders | 8 × 4 | 32 workers | 7.7 | 13, in a catch-up |
| Receivers, each with an S3 gateway | 8 × 8 | 64 workers | 21.6, and 4.5 in the gateways | Not isolated |
| SeaweedFS, one copy: master and filer; volumes; an observer | 1 × 8; 20 × 1; 1 × 4 | | 3.9 | |

The tunnels between the machines and the kernels had most of the other 43 busy cores, and other tenants stole 11. Without fidsync, the link carried 3.4 GB/s, and the store took only **0.39 GB/s**, in one test just after its start.

The run began with 10 million files, whose initial sync took 14 s, and ended with 37 million. Each tree has 250 jobs with Zipf rates, on 8 shards. The first 32 trees have `--skew 0.5`, so at 160,000/s
the busiest shards get 1.8 times the mean. The other 48 have no skew, which leaves 1.3 times the mean at 400,000/s: a simulated shard is one process, and handles about 10,000 changes/s.
The measured rates are the logs' records divided by 1.95, the workload's records per change.

**Verification is partial.** At the end, `verify --against-source --sample 0.25` on nine hosts found 9.2 million inodes and 9.9 GB equal to the source, in 77 s. A full one was ended after 214 s, without a result.
The sampler found no lost point and no early clear.

## Results

The goal is missed at every rate. Each window was complete.

| Offered; generated changes/s | Seconds | Age: median; p99; maximum (s) | Limit of the peak age (s) | Window; its limit (s) | Barrier (ms) |
|---|---|---|---|---|---|
| 160,000; 160,000, just after the initial sync | 70 | 17.1; **26.0**; 26.7 | 6.2 | 10.1; 1.1 | 51 |
| 320,000; 279,000 | 75 | 19.1; 27.2; 27.6 | 12.8 | 13.6; 3.5 | 93 |
| 400,000; **342,000** | 601 | 20.5; **45.8**; 51.8 | 15.6 | 13.5; 5.2 | 104 |
| Of those, the first part, with 373,000 | 145 | 27.7; 42.5; 43.9 | 14.4 | 18.6; 4.8 | 96 |
| And the second half, with 333,000 | 301 | 17.8; 25.6; 27.4 | 16.5 | 13.0; 5.6 | 109 |

The limit of the peak age is the interval that the freeze budget allows, plus a window's: the barrier, that interval's bytes at the store's rate, and four store rounds.
The load was raised although the first step had missed the age, because the windows did not grow.

**The source limited the rate.** Single metadata and storage servers were at 90 to 100% of a core, and the clients fell behind their schedule by minutes. About 0.2% of their changes failed, probably because a storage server
took over 5 s to answer. So 400,000/s was never sustained, and the replicator's own limit is unknown.

## Where the time goes

The 601 s. Times are seconds from the start of a window, as medians. `other` is the wait for a core, the GIL, a lock or a thread.

| Phase | Windows | Starts | Half | 90% | Last | Last, worst | Spans per window; mean (s) | Time of their threads |
|---|---|---|---|---|---|---|---|---|
| Cut | 43 | 0.00 | 1.28 | 1.28 | 1.28 | 1.79 | 1; 1.27 | other 41%, the source 34%, computing 25% |
| Open | 44 | 1.39 | 2.38 | 2.38 | 2.38 | 7.33 | 1; 1.13 | commits 94%, the source 4%, computing 1% |
| Scan | 44 | 1.39 | 2.20 | 2.61 | 2.97 | 4.75 | 110; 0.44 | the source 33%, uploads 29%, computing 22%, other 15% |
| Inode | 44 | 3.32 | 10.40 | 11.12 | 11.39 | 24.63 | 175; 3.32 | lookups 74%, uploads 15%, the source 7%, computing 4% |
| Reduce | 44 | 3.32 | 4.73 | 5.32 | 5.89 | 21.56 | 32.3; 1.67 | other 83%, store writes 9%, computing 8% |
| Chunk | 44 | 6.95 | 10.43 | 11.82 | 11.82 | 26.49 | 8.36; 1.01 | lookups 51%, uploads 30%, the source 12%, computing 7% |
| Publish | 44 | 11.94 | 12.62 | 12.62 | 12.62 | 27.35 | 1; 0.80 | commits 94%, computing 6% |

| Phase | To the last, from half; from 90%; its worst (s) | Largest excess, in windows | Host most often last; its stolen CPU time |
|---|---|---|---|
| Scan | 0.76; 0.23; 1.13 | uploads 25, the source 10, a late start 9 | node30, 9 of 44; 2% |
| Inode | 1.03; 0.35; 3.33 | a late start 26, lookups 8, uploads 7, admission 3 | node35, 7 of 44; 1% |
| Reduce | 1.22; 0.42; 8.55 | other 34, store writes 6, a late start 4 | node27, 13 of 44; 1% |
| Chunk | 1.21; 0.00; 3.42 | a late start 40, lookups 3, uploads 1 | node33, 9 of 44; 1% |

| Process | During | Computing | Idle | Waiting for |
|---|---|---|---|---|
| Maintenance | The whole run | 41% | 27% | store writes 20%, other 6%, other receivers 5%, store reads 2% |
| Maintenance | Windows, up to the 90% | 40% | 26% | store writes 21%, other 7%, other receivers 4%, store reads 3% |
| Receiver | The whole run | 17% | 58% | store writes 16%, store reads 6%, other 2% |
| Receiver | Windows, up to the 90% | 20% | 52% | store writes 19%, store reads 7%, other 2% |
| Sender | The whole run | 18% | 45% | lookups 20%, uploads 11%, the source 5% |
| Sender | Windows, up to the 90% | 22% | 32% | lookups 25%, uploads 13%, the source 6%, other 1% |

| Request | Per second | Median (ms) | p99 | Maximum | In progress |
|---|---|---|---|---|---|
| call ReadData | 2,203.5 | 48.2 | 229.3 | 1,681.8 | 137.58 |
| handler LookupInodes | 78.7 | 707.1 | 4,362.0 | 9,513.7 | 86.96 |
| call LookupInodes | 76.7 | 707.1 | 4,000.0 | 6,727.2 | 84.18 |
| call InodeTask | 12.8 | 3,084.4 | 8,000.0 | 17,448.1 | 42.91 |
| call ReadObjects | 920.7 | 34.1 | 162.1 | 385.6 | 39.13 |
| store write | 144.3 | 52.6 | 2,593.7 | 26,908.7 | 28.87 |
| handler PutObject | 92.1 | 81.1 | 3,084.4 | 24,675.4 | 23.12 |
| call ListRanges | 569.0 | 31.2 | 162.1 | 594.6 | 22.50 |
| call PutObject | 89.8 | 105.1 | 1,542.2 | 10,374.7 | 19.31 |
| store read | 128.5 | 28.7 | 2,378.4 | 29,344.1 | 18.77 |

The coordinator computed for 49% of the first 145 s. Its row is omitted, because the script also counts its idle successor.

## What limits it

1. **Lookups.** They take 74% of the inode tasks' time, and 93% at 160,000/s. Only 3 of a receiver's 8 workers serve them. On the three hosts that I examined, each had lookups in progress for 30 to 44% of the time,
   then 9 to 19 at once, and then used 0.85 to 1.2 cores. So they are bound by one GIL each, while over half of the receivers' cores are idle. The inode phase lasts for about 60% of the time, so they are also unevenly loaded within it.
   The reduce tasks queue in the same processes. I took no profile there.
2. **The barrier.** At 104 ms, cuts are at least 10.4 s apart, which alone rules out the goal. It doubled when the source's servers became saturated. At 160,000/s it would allow the goal.
3. **The store.** The two windows of 25 to 27 s, which set the p99, came in the first part. A write then had a p99 of 4.8 s and a maximum of 27 s. The windows' 190 MB/s and compaction share a store that was measured at 390.
4. **The steps before the inode tasks**, 3.3 s. A cut takes 1.3 s: the coordinator calls each shard about ten times outside the barrier, in 64 threads. On one machine that is 0.8 s of CPU time.

## Compaction keeps up, but retention does not

The maxima in each tenth of the 601 s:

| | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| Runs in level 0 | 829 | 697 | 1,080 | 655 | 614 | 444 | 569 | 580 | 510 | 586 |
| Rows in levels 0 and 1, in millions | 33 | 31 | 47 | 35 | 23 | 16 | 20 | 23 | 18 | 20 |

That is one to two windows. Over the whole run, merges read 3.3 billion rows in 12,000 s of their threads, about three times the rows that windows wrote.

**The passes of the leader's retention task diverged.** They took 4 to 7 s at 160,000/s, 16 to 34 s at the next step, and then 41, 55, 90 and 205 s. No later one that took over 3 s ended on that host.
Six minutes after the load, `inodes` still had 269 million rows for 37 million files, although points are kept for 60 s. That task first examines each new point for mass changes, and prunes only examined ones, so the detector is the likely cause.
A [later analysis](../decisions/detector-keeps-up.md) confirmed that. No alert reported it. Compaction was therefore measured almost without dropping old versions or repacking.

## Power loss

At about 300,000 changes/s, once each. The machine was cut off, lost its processes, and was started again after 30 s. Its disk cache was outside the directory in which this fault drops writes.
The usual maximum age is the 27.4 s of the preceding five minutes, and the goal allows 10 s more.

| Machine | Successor after (s) | Peaks of the age while it was down (s) | After its return (s) |
|---|---|---|---|
| The coordinator's | 3 | 27, **33**, 26 | 23, 23, 21, 22 |
| The leader's | 2 | 25, 26 | 29, 31, 34, 38, 43, **50** |

The coordinator's loss meets the goal, and so does the leader's absence. **The time after the leader's return does not**: it took the leadership back, and the peaks then rose until the load was stopped, 75 s later.
Opening a plan took 2.3 s in place of 1.0, and a publication 1.5 s in place of 0.8. Store writes had a p99 of 3.7 s. I did not isolate the cause, and it need not be the return: the store had been as slow in the first part, without any fault.
