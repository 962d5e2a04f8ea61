# Two sites on separate hosts

## Question

All earlier tests ran on one machine, with an emulated link and an emulated power loss at the backup.
Do the promises hold with the sites on separate hosts, set up from `docs/deployment.md`, under real
partitions (one-way too), a round trip of 4 ms or more, clock skew, and a power loss of either site
that drops unsynced writes? One machine cannot answer that: its sites share a kernel, a TCP stack
and a clock, and a killed process closes its connections.

## Method

One run at commit 3356dc9, on two VMs of 4 cores with a 4 ms round trip. A model that wrote none of
the product code wrote the check. The primary had 3 shards, 2 storage servers and 2 senders, and the
backup had 2 receivers. Each host received only its own site's key. The objective was 10 s; the other
settings had their defaults. The nodes ran without probes.

The source had 300,000 idle files, `sim load --rate 2000`, and the fault campaign's five recorded
clients, which were replaced after each power loss. After a power loss at the backup, its points were
listed before any receiver started. Cut times came from the senders' logs.

| Fault, 31 in 345 s | Count |
|---|---|
| Power loss of the backup, of the primary, of both | 8, 4, 2 |
| Partition of 2 to 36 s: two-way, one-way | 3, 6 |
| Pause of a whole site for 6 s | 2 |
| Clock step: the primary 10 minutes ahead or behind, the backup 2 hours ahead, and back | 5 |
| 57 s of an 80 ms round trip with 1% loss, reordering and duplicates | 1 |

## Results

**The run failed**, because of the first two defects below. No point or file data was lost.

| Check | Evidence | Result |
|---|---|---|
| Purge safety | After all 10 power losses at the backup, the cleared indexes equaled those of the surviving point. In 3, the primary was down too, so its last sample preceded the loss. | Passed |
| Monotonicity | Each of 316 listings extended the previous one. | Passed |
| No rescan | At most 18,837 inodes were read between two points. The limit was half of the idle files. | Passed |
| `verify`, `verify --against-source` | Both ran on the backup host after the last fault. | Passed |
| Consistency | 190 points against 23,110 acknowledged operations | 101 differed in mtime |
| `sync` | 34 returned points, restored and compared with the operations | 17 differed in mtime |
| `status` | None of 368 replies was `ok` with a point over 12 s old. | Passed |
| The backup alone reports a silent primary | 61 samples of a receiver's metrics with a point over 14 s old | 16 lacked `point_stale` |
| Recovery | The median time between published cuts was 1.0 s. The longest was 38.2 s, around the 36 s partition. | Passed |

## Defects

1. **A receiver restart hid a stale point if the primary's clock was ahead.** The primary was down,
   and `point_stale` was raised. After a power loss at the backup, the reported age was 2.5 s instead
   of 23.7 s, and the alert stayed off until the objective had passed again. A restarted receiver had
   only the primary's cut time. Commit a958292 adds the backup's own time of publication; it has not
   been run on two hosts.
2. **The simulator ignored `utime` after its clients' clock stepped backward.** It compares the wall
   times of the last write and the last `utime` to choose the mtime. The source's own `stat` shows
   this on one machine, and the backup equaled the source. As a diagnosis, the same history was
   replayed with the simulator's rule in the model; all 190 points and 34 restores then matched.
   `utime` now names the last write that it overrides, so no two clocks are compared.
3. `status` once printed `ReduceTask 2 of 1`: two overlapping steps each set part of the progress.
   Each now sets all of it.

Another model then tested the first two fixes through the command line, on one machine with shifted
process clocks. The primary was 10 minutes ahead, and the objective was 20 s.

| Test | At 3356dc9 | At 6055499 |
|---|---|---|
| The primary is killed, and both receivers restart 25 s later | Age 1.1 s, no `point_stale` | Age 25.3 s, `point_stale` |
| `utime` of a small and a striped file after a step of 20 minutes backward, then `restore` | The times of the writes | The requested time |

The guide's configuration steps worked. It did not say that `check --site primary` fails until the
receivers run, that `status` at the backup connects to the primary, or that the host that ran `init`
keeps both keys. It does now.

## Controls

| Change | Reported as |
|---|---|
| The backup site without fsync for 24 s, then a power loss | Purge safety, durability and monotonicity: points 310 to 331 were lost. |
| Each point given its predecessor's tree | Consistency in 189 of 189 points, and `sync` in 33 of 33 |
| The reads of `verify --against-source` counted | A rescan of 243,042 inodes |

After the first control, fidsync stopped and named the rollback at both sites.
`resync / --accept-rollback` resumed it, and `verify --against-source` passed.

## Mistakes and limits

Two rehearsals on one overloaded machine failed the recovery check, because they ended before the
restarted nodes had caught up. One also failed the rescan check: it counted the reads of
`verify --against-source`, and its 6,000 idle files were too few beside the load. The check was
restricted to the reads before `verify` ahead of the run.

- The nodes ran as root from a source tree. The Install section and the systemd units were not tested.
- Each site was one host, so no partition divided a site, and the repository was on a local disk.
- Power loss killed the processes and dropped unsynced writes, but did not restart the kernel. Any
  fsync there commits all directory entries, so it cannot expose a missing directory fsync.
- Faults followed a schedule, not steps. None fell between a publication and its reply.
- The load was a twentieth of the target, and the backlog never approached the cap.
