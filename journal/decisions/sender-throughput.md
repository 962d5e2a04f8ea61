# Where a sender's time goes

Unless noted, figures are single exploratory runs on a 32-core virtual machine: initial sync of
1 million files of 1 KiB, with 4 senders and 4 receivers. Runs varied by about 10%, and did not end
with a verification.

## Cost of the work itself

One task on one thread, without the upload: 1.1 µs per record to read, decode, sum and encode, and
6.4 µs per file of 1 KiB, of which hashing is about 3 µs and is mostly call overhead. The first
cluster run needed 58 µs of sender CPU per file.

## Changes

| Change | Before | After | Kept |
|---|---|---|---|
| One Polars thread per node instead of 32 | 105,000 files/s | 151,000 | Yes |
| `malloc` thresholds raised, one arena | 151,000 | 161,000 | No: near the noise, and specific to glibc |
| Three Polars threads | 161,000 | 153,000 | No |
| One task per sender instead of three | 159,000 | 144,000, with 28% less CPU | No |
| GIL switch interval of 50 ms instead of 0.2 ms | 159,000 | 162,000 | No |
| Packs of 12 MiB instead of 32 (4 MB files, 8 senders, no link emulator) | 8.1 Gb/s, 625 MiB | 10.0 Gb/s, 347 MiB | Yes |

Three further changes were measured only together with changes to the simulator, so their own gain is
unknown: `TCP_CORK` around large frames, the reduce step running beside the inode step (it had taken
0.8 of 9.8 s of a catch-up), and inode tasks of 25,000 FIDs instead of 50,000.

## Wrong guesses

Going from 4 to 8 senders gained nothing, and the cause took four guesses.

1. *The disk*, which writes 229 MB/s, almost exactly the observed rate. tmpfs gave the same result.
2. *Page faults of a cold virtual machine.* Eight parallel writers reached 9 GB/s, so no.
3. *The link emulator*, dismissed at first because its own benchmark showed 16 Gb/s. That benchmark
   used 1 MiB writes; TLS makes 16 KiB ones. Bypassing the emulator took 4 GB from 5.7 s to 3.6 s.
   It was rewritten ([local cluster](local-cluster.md)).
4. *Cost per byte, not per file.* With 64-byte files and 6 senders, the rate is over 400,000 files/s.
   A sender spends 6 to 7 ns per byte: TLS twice, two hashes, zstd and about five copies.

## Tuning that a noisy machine suggested

On one virtual machine, large files reached only 4.9–5.1 Gb/s with no process saturated, and three
changes looked useful. They were then timed alternately with the previous code, three verified runs
each, on a quieter machine with 8 senders and 8 receivers. None was kept.

| Version | 16.5 GB in large files, Gb/s | 2 million files of 1 KiB, files/s | On the noisy machine |
|---|---|---|---|
| cc9d8eb | 7.8–8.4 | 280,000–296,000 | |
| `malloc` retains freed buffers; one Arrow conversion per run; batched lookups in the simulator | 8.1–8.4 | 285,000–305,000 | 13% more for large files from `malloc`; nothing from the other two |
| The same, with 5 tasks per sender instead of 3 | 8.0–8.4 | | 8–36% more |

Transparent huge pages lost most of the `malloc` gain there. That the copy step took 14.3–15.4 s in
all nine runs pointed to the link emulator instead: it queued 5 ms of data, so a late tick could leave
the link idle. With 20 ms and 27 GB, the rate was 7.7–8.7 Gb/s, which does not confirm that guess.
The emulator's one thread and each sender were 70–80% busy.

## Task order

With 8 pinned senders and 8 storage servers, no process was saturated on average, yet the senders
were 55% busy. Inode tasks started in FID order, and a shard owns a contiguous range. All 24 running
tasks therefore read from one or two metadata servers, which took turns at being the limit. Now each
round of tasks takes evenly spaced ranges.

Nine consumers drained one log in turn, under load, from 3 million files. The backlog grew from 20 to
31 million records meanwhile, and these runs were not verified.

| Order | Million records/s | Sender cores |
|---|---|---|
| By FID | 1.32, 1.40, 1.27 | 4.2–4.7 |
| Interleaved (kept) | 1.57, 1.73, 1.64 | 5.1–5.4 |
| Interleaved, 5 tasks per sender | 1.44, 1.54, 1.67 | 5.0–5.1 |

The first run by FID includes 0.8 s before its cut; without that it has 1.39. Initial sync did not
change: 6.5–6.8 s against 5.7–6.8.

## Where large files lose the link

Sampled every 250 ms, the link was at 95% or more for most of the copy step, so the emulator's thread
was another wrong guess. The rate fell to 20–75% for up to 1.3 s at a time, more often with 12 senders
than with 8. I suspect the virtual machine's first touch of tmpfs pages, but did not show it.

A further 1.5 s passed before the first byte. The search for the predecessors of large files resolves
32 directories, and the simulator's adapter opened new TLS connections for each. Reusing its
connections took those calls from 0.82 to 0.03 s on two cores.

## What remains

Python's `ssl` returns one 16 KiB record per call and gives up the GIL each time, so a connection
drops from 700 to 73 MB/s beside a thread that runs Python code
([transport comparison](transport-comparison.md)). `blake3` releases the GIL for larger inputs,
which doubles the cost of hashing small files on three threads (2.9 to 6.0 µs). More sender
processes avoid both.

In catch-up the senders use about a third of a core each and wait for the simulator, whose servers
are single Python processes that the running load already keeps 85% busy.

## Release 0.2

Most timings shared the machine with other work, which at times exhausted its cores and memory. Unless
noted, each is one run without verification. CPU times of single functions are the best of five.

### Catch-up

On one thread, a record costs 1 to 2 µs and a changed inode 10 to 12 µs. 20 million records with 4.6
million inodes are therefore about 80 CPU-seconds, or 10 s on eight senders: 2 million records/s is the
roofline of this code on eight cores.

| Change | Before | After | Kept |
|---|---|---|---|
| Header positions guessed with NumPy and proved by their lengths, per 200,000 records | 80 ms | 25–38 ms | Yes |
| Polars sorts FIDs instead of NumPy, and duplicates are dropped: the dirty set | 52 ms | 22–27 ms | Yes |
| Weights summed by one sort of a struct, which the run's encoder reuses | 90 ms | 61 ms | Yes |
| No query plans for conforming and measuring rows: the fixed cost of a run | 8 ms | 4.5 ms | Yes |
| One thread at a time hashes small chunks; with 3 and with 9 threads | 145, 70 MB/s | 170, 127 MB/s | Yes; a second trial with 3 threads saved 10% of CPU time, but was slower |
| Inode tasks do not defer small files on a fast link (measured with a longer deadline): the chunk step | 0.7–4.4 s | 0.5 s | Yes |
| The link emulator drops connections that were abandoned during an outage: time to the cut | 1.0–1.5 s in 0.1 | 0.5 s | Yes |
| Batched dictionary lookups in the simulator, per file | 6.4 µs | 7.7 µs | No |
| 16 senders instead of 8: the inode step, for 1.6 instead of 1.4 million inodes | 4.1 s | 4.3 s | No |
| 5 tasks per sender; a frozen garbage collector with a 2 ms switch interval; huge pages | | Within the noise | No |

With 10 million files, 20.3 million records took 15.1 s: 0.6 before the scan, 4.5 for it, 9.6 for inodes
and 0.7 for data and publication. That run's verification was lost to an error in a script. Senders used
0.7 cores each, and the simulated metadata servers 0.8, most of it for the load.

### TLS and the GIL

One process that receives, hashes and sends 8 MiB messages reaches 300 MB/s with one thread, 520 with
three and 260 with six, at 2.9, 3.7 and 7.6 ms of CPU time per MB.

| Attempt | Result |
|---|---|
| `MemoryBIO`, with one system call per 256 KiB | 400 MB/s with three threads, 180 with six |
| One or two threads at a time in non-blocking bursts of 64 records | 250 instead of 190 MB/s with nine threads, 390 instead of 480 with three. No gain on a cluster. |
| Calling libssl through `ctypes`; encrypting bodies outside TLS | Not built: one depends on CPython's private structures, and the other is a private protocol. |

### Large files

| Change | Large files | Climate data |
|---|---|---|
| Start (13.9 GB with 12 senders; 17.5 GB with 16; verified) | 67% of the link | 6.6 Gb/s |
| One batch at a time in a task, by itself (8 senders, 5 to 6 GB) | 43 instead of 60 CPU-seconds | 6.5 instead of 5.0 Gb/s |
| That, job tasks that grow 16 times per round and stay above one pack, and fewer commits at the end (8 and 16 senders; verified) | 77%, 72% | 6.8 Gb/s |
| Commits take at most a tenth of a job's time (verified) | 75% | 8.6 Gb/s |
| A job's first tasks have two packs | Not kept: a test's burst on a link that had just slowed down sent 1.34 times its bytes | |

The link is about 98% busy in the middle of a job. About 1.5 s are lost at the start, 0.7 s between the
window and its job, and 1 s at the end, out of 14.5. Release 0.1, which had no such handover, reached 82
to 90% on another machine. Climate data costs a sender 11 ms per MB, twice the cost of its parts on one
thread, so 20 Gb/s would take 28 cores of senders alone.

### Initial sync

A round of the walk took the lowest FIDs, which belong to one or two shards. 10 million files took 47 s,
with senders a third busy. Rounds now take 16 evenly spaced ranges. That was not timed at 10 million files.
With 1 million, it takes 5.8 and 5.9 s, against 4.0 and 4.0 s for release 0.1 in alternating, verified
runs, so the regression remains. Inode tasks take 2.6–3.3 s instead of 1.8–1.9; the cause was not found.

## Appends to open files

A ten-minute run filled its 23 GB disk after eight minutes. Data per window had grown from 23 to
111 MB at a constant rate of changes. The load's held-open logs keep growing, and every window
resends the last chunk of each. That is the specified cost of an append, one chunk, but a 20-second
run hides it. Storing an append as a separate piece of its chunk would remove it. That changes the
format and every reader, and is not built; a longer `min_interval_seconds` reduces the cost in
proportion.
