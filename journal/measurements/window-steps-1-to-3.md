# What each change of the window gains

The median age fell from 12.3 to 18.5 s with the old window to 3.3 to 3.6 s with all changes. Three
changes account for most of that: the reserved plan ID, the existence checks beside the commit, and the
runs beside the packs.

**The series is incomplete.** Each variant has one or two verified runs instead of three, because a run
took two minutes and the time on the machine ended. The comparison with `--tail` was not run. A range of
two runs underestimates the spread, so all differences below about 0.6 s of median age are unresolved.

## Method

    python -m benchmarks.rehearsal --files 300000 --duration 40 --directory /dev/shm

The defaults are 1,000,000 files and 80 s. The load is half the lab workload, 20,000 changes/s. The store
is MinIO (RELEASE.2025-01-20T14-49-07Z) with 100 ms added to each request. The virtual machine had 32
AMD EPYC cores, 128 GiB, Linux 6.18 and no other work; its host had other tenants.

The variants are cumulative. Each is `src/` of a commit with `benchmarks/` of 5d9bad9, which for A to G
omits the `workers` argument. B to F have `tracing.py` of d17fdc1. A to H have 6 senders and 5 receivers.

| Variant | Commit | Adds |
|---|---|---|
| A | d17fdc1 | Nothing: the old window |
| B | 273a285 | A reserved plan ID, and confirmation beside the next window |
| C | 53bfb0a | Shared compaction claims |
| D | 30587af | Existence checks beside the commit |
| E | 6daf7da | Runs beside packs |
| F | 6b7d521 | Weights through the coordinator |
| G | 9b4bd4f | Hedged store requests and batched checks; also the restartable loops and the log queue |
| H | 5d9bad9 | Membership instead of probes |
| I | 5d9bad9 | Worker processes: `--senders 2 --receivers 2 --workers 3` |

Only one run was under load at a time, and no setup or verification overlapped a load. The two rounds
used separate virtual machines and differ in their schedule:

- Round 1 ran A to I in order. A run's setup overlapped the verification of the previous run. During A
  to F the virtual CPUs waited for the host for 1,000 s, 10% of their CPU time, and during G to I for
  10 s. That can favor G to I.
- Round 2 ran the pairs H A, G E, I C and F D. A pair was set up together and verified together, so
  one idle cluster existed during each load, and the second of a pair was idle for 46 to 77 s before
  its load. The virtual CPUs waited for 55 s. The time ended before B.

## Every run

Ages and windows are in seconds. Cores are those of senders and receivers.

| Variant | Round | Median age | p99 | Maximum | Median window | Partial windows | Cores | Store requests/s | Changes/s | Verified |
|---|---|---|---|---|---|---|---|---|---|---|
| A | 1 | 18.47 | 34.26 | 34.66 | 9.55 | 3 of 4 | 3.07 | 208 | 19,972 | Yes |
| A | 2 | 12.29 | 24.07 | 24.47 | 9.43 | 2 of 5 | 2.75 | 216 | 19,968 | Yes |
| B | 1 | 8.63 | 13.56 | 13.89 | 6.29 | 0 of 7 | 3.37 | 302 | 19,961 | Yes |
| C | 1 | 8.06 | 15.05 | 15.45 | 5.82 | 1 of 8 | 2.93 | 208 | 19,970 | Yes |
| C | 2 | 8.20 | 18.81 | 19.21 | 5.62 | 1 of 7 | 2.69 | 262 | 19,974 | Yes |
| D | 1 | 5.62 | 8.62 | 9.02 | 4.06 | 0 of 11 | 3.72 | 128 | 19,974 | Yes |
| D | 2 | 5.36 | 8.26 | 8.45 | 3.85 | 0 of 11 | 3.62 | 141 | 19,977 | Yes |
| E | 1 | 3.96 | 5.78 | 5.99 | 2.78 | 0 of 15 | 3.62 | 152 | 19,965 | Yes |
| E | 2 | 4.56 | 7.25 | 7.45 | 3.27 | 0 of 13 | 4.05 | 206 | 19,977 | Yes |
| F | 1 | 4.19 | 6.63 | 6.99 | 3.03 | 0 of 14 | 3.89 | 147 | 19,976 | Yes |
| F | 2 | 4.49 | 6.76 | 7.11 | 2.99 | 0 of 13 | 3.98 | 186 | 19,978 | Yes |
| G | 1 | 4.19 | 5.97 | 6.15 | 2.86 | 0 of 15 | 4.33 | 180 | 19,977 | Yes |
| G | 2 | 3.95 | 5.58 | 5.79 | 2.77 | 0 of 15 | 4.30 | 168 | 19,973 | **No** |
| H | 1 | 3.61 | 5.20 | 5.40 | 2.47 | 0 of 17 | 3.98 | 176 | 19,976 | Yes |
| H | 2 | 4.41 | 6.33 | 6.53 | 3.05 | 0 of 13 | 4.88 | 149 | 19,968 | **No** |
| I | 1 | 3.28 | 5.12 | 5.42 | 2.19 | 0 of 18 | 3.47 | 196 | 19,975 | Yes |
| I | 2 | 3.63 | 5.04 | 5.24 | 2.43 | 0 of 17 | 3.67 | 201 | 19,977 | Yes |

G and H of round 2 are no results. Their verification did not finish, and their logs end without an
error. That matches the SIGTERM which the driver script sent after a timeout of 150 s, to the first run of a
pair. Running in pairs was a mistake: with two verifications and two initial syncs at once, the
other verification of those pairs took 191 and 208 s instead of 44 to 71 s, and G's initial sync 154 s
where H's had taken 27 s. The cause of that slowdown was not determined.

## Each change

| Step | Median age | Median window | Conclusion |
|---|---|---|---|
| A to B | 12.3–18.5 to 8.6 | 9.4–9.6 to 6.3 | A gain, from one run of B. Store requests rose from 208–216 to 302 per second |
| B to C | 8.6 to 8.1–8.2 | 6.3 to 5.6–5.8 | Unresolved. Fewer store requests, but a worse p99 age and a partial window in both runs |
| C to D | 8.1–8.2 to 5.4–5.6 | 5.6–5.8 to 3.9–4.1 | A gain. The p99 age halved, and store requests fell by about 40% |
| D to E | 5.4–5.6 to 4.0–4.6 | 3.9–4.1 to 2.8–3.3 | A gain in both rounds, of 1.7 and 0.8 s of median age |
| E to F | 4.0–4.6 to 4.2–4.5 | 2.8–3.3 to 3.0 | No measurable gain |
| F to G | 4.2–4.5 to 4.2 | 3.0 to 2.9 | No measurable gain of median age without slow requests, which hedging is for. 0.4 more cores |
| G to H | 4.2 to 3.6 | 2.9 to 2.5 | Unresolved: one verified run each, and the unverified pair has the opposite order |
| H to I | 3.6 to 3.3–3.6 | 2.5 to 2.2–2.4 | Unresolved. I is no worse, and used 3.5 to 3.7 cores instead of 4.0 |

In I, the chunk tasks end 1.6 to 1.8 s after the start of a window, and publication takes another 0.6 s.
Chunk tasks spend half of their time on uploads and a fifth on lookups.

## All changes together

At fbbb553, which also has patches and the longer budget, the same command ran three times with and three times without `--tail`, alternately. All six were verified.

| Run | Median age | Maximum | Cores |
|---|---|---|---|
| Without the tail | 4.27, 4.13, 4.11 | 6.54, 6.33, 6.36 | 4.72, 4.41, 4.56 |
| With it | 4.53, 4.67, 4.58 | 6.66, 7.10, 7.25 | 4.03, 4.34, 4.23 |

That is above the one verified run of H, which has the same nodes. Either that run was a good one, or a later change costs up to 0.5 s of median age.
The tail adds 0.4 s to the median. It was not run without hedging.

Other benchmarks ran once each, on shared cores, and were verified. Their former figures are from earlier releases and were not repeated, so these differences are
unresolved.

| Benchmark | Before | Now |
|---|---|---|
| `isolation burst --rate 400`: maximum age of `/home` | 11.9 s | 14.0 s |
| `byte_costs overwrite`: link bytes per write of 4 KiB | 5.4 to 8.0 KB | 6.5 to 9.2 KB |
| `byte_costs copy` | 8.6 KB | 11.7 KB |
| `byte_costs netcdf` | 1.42 MB | 1.41 MB |

The fault campaign with the seeds 771001 to 771005 first ran on seven oversubscribed cores, where four of the five trials exceeded their timeout of 310 s.
On 14 cores, and after seven unrelated fixes to the workers, the same seeds passed with 103 faults. The timeouts were not analyzed further.
