# Configuring the other tools

## Problem

The target is to drain a backlog 10 times as fast as the fastest of rsync, lsyncd and SeaweedFS, each
configured well. The first comparison did not support a claim: several tools had fewer than three
runs, lsyncd used one core, and SeaweedFS left 64,175 wrong files for an unknown reason.

Unless noted, figures are from `python -m benchmarks.peers --changes 250000`, with 1 million files on
32 AMD EPYC cores.

## Results

Seconds to drain the backlog, in the order of the runs:

| Tool | ext4, 8202964 | ext4, f7a8ee9 | tmpfs, 8202964 | tmpfs, cbc845f |
|---|---|---|---|---|
| fidsync | 3.2, 2.4, 1.7 | 1.2, 1.0, 1.2 | 2.4, 1.3, 1.4 | 1.4, 1.1, 1.2 |
| rsync | 84.4, 74.6, 72.0 | 75.4, 72.2, 73.2 | | |
| 32 rsync processes | 16.0, 19.7 | 11.3, 11.8, 8.6 | 2.4, 2.1, 2.1 | 2.2, 1.9, 1.9 |
| The same within the host | 15.6, 17.1 | 12.0, 11.9, 10.7 | 1.0, 0.9, 1.0 | 0.9, 0.8, 0.8 |
| One lsyncd | 83.4 | | | |
| 32 lsyncd processes | | 23.5, 23.9, 24.1 | | |
| The same, with an inotify queue of 1,024 | | | | 7.9, 7.4, 7.3 |
| SeaweedFS 4.09 | | 35.5, 39.7, 36.6 | | |

No run in the table left a wrong file. On ext4, fidsync's median rate is 9.8 times that of 32 rsync
processes, which just misses the target; the three rounds gave 9.3, 11.4 and 7.5. On tmpfs, the
ratio is 1.6, and rsync within the host, on 23 cores, is 1.5 times as fast as fidsync on 5.

The lead on ext4 depends on the disk. rsync writes, renames and deletes individual files, and fidsync
writes a few packs. This volume has no journal and is mounted with `discard`, which probably makes
each deletion wait for the device. A volume without that option was not measured.

## Release 0.2

With 300,000 files on tmpfs, beside other work, 250,000 changes drained in 1.38, 1.44 and 1.46 s, without
verification. Starting `fidsync resume` and the cut take 0.47 s, the scan 0.24, inodes 0.56, and data and
publication 0.12. Twice the rate of 32 local rsync processes would be 0.42 s in all.

For 10 million files, use `--idle-files 9000000 --rounds 3`. Those files are empty, because two trees of
1 KiB files would take 100 GB of tmpfs, which also needs `nr_inodes=30m`. That comparison has not finished yet.

## Cleanup

At 8202964, a timeout of 200 s per tool interrupted the single-threaded removal of the trees. The
remains filled the disk, so that column is not a clean baseline for any tool. We guessed that
populating was slow too, but it takes 30 s. With 32 processes, removing the 2 million files still takes
about 100 s. The later runs each started with an empty disk.

## lsyncd

| Configuration | Result |
|---|---|
| One process, one sync, the default inotify queue of 16,384 events | 83 s, about as long as one full rsync, to which an overflow falls back |
| The same with `fs.inotify.max_queued_events=2000000` | No result after 260 s, including set-up; one run |
| 32 processes, one sync per job directory, the default queue | 23.5–24.1 s on 13–14 cores |
| The same with `fs.inotify.max_queued_events=1024`, on tmpfs | 7.9, 7.4, 7.3 s |

We expected a queue that holds the whole backlog to help. It does the opposite: `lsyncd.lua` compares
each event with the events already queued for its sync, so the work is quadratic. `maxProcesses` alone
was not measured, because `default.rsync` passes all queued events of a sync to one rsync. The 3,000
directories are far below the limit on watches.

The benchmark uses the third configuration, which needs no change to the kernel's settings. A small
queue only turns lsyncd into parallel rsync, which has its own row.

## SeaweedFS

Version 4.18 took 40.9–45.2 s on tmpfs and 36.0 s in one run on ext4, and left 64,175 wrong files
each time. The cause is in SeaweedFS, not in the harness:

- Between 4.09 and 4.18, [pull request 8854](https://github.com/seaweedfs/seaweedfs/pull/8854) made a
  rename a single event with the old and the new entry.
- `filer.sync` passes that event to `UpdateEntry`, which cannot move an entry. The old path stays,
  and the new one never appears.
- [Pull request 9895](https://github.com/seaweedfs/seaweedfs/pull/9895) fixes that in 4.33.

conda-forge offered 4.09 and 4.18. With the same harness and options, 4.09 is correct and as fast, so
the comparison uses it: `micromamba create -n seaweedfs -c conda-forge seaweedfs=4.09`. Versions from
4.33 on were not measured.
