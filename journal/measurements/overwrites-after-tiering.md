# Overwrites after tiered compaction

[Tiered compaction](../decisions/tiered-compaction.md) and the [new lookups](../decisions/lookup-rounds.md) could have changed every figure of the
[overwrites design](../decisions/overwrites.md). These runs are of fdbc3c72, with the default retention unless stated. Up to five clusters shared four cores,
so **bytes are reliable and times are only a guide**. Cuts came every 1 to 3 s, which makes fewer points than an idle machine would.
Each figure is one run, verified against the source unless stated.

## Space

| Writes | Stored per link byte: at the end | Highest | Before |
|---|---|---|---|
| Header updates, 600 s | 1.00 | 1.33 | 1.01; 1.57 |
| 4 bytes, uniform, 300/s for 100 s | 1.63 | 6.4 | 2.41; 5.5, in 150 s |
| 4 bytes, skewed, 300/s for 100 s | 1.46 | 6.7 | 1.71; 6.2 |
| 4 bytes, uniform, 2,000/s for 60 s | 2.71 | 4.1 | |

The cases of 256 bytes to 128 KiB were not repeated singly.

A repository that 8e32891 had inflated to 946 MB, with 21 MB of header updates, shrank to 65 MB within 25 s. Five sampled points of its 132 restored the same bytes before and after.

With `keep_all_seconds = 20`, 32 MiB of files got 130 s of overwrites of 4 bytes, 4 KiB and 128 KiB, which put 330 MiB on the link. From the 50th second on, the repository had 139 to 192 MiB,
and 50 s after the last write 36. At the same time, b17e983 had 187 to 203 MiB, and then 60.

### The limit for 4 bytes

| Part of one overwrite | Bytes on the link | Stored |
|---|---|---|
| Data | 4 | 4 |
| Its row in Parquet, of which the hash is 16 | About 25 | 2 × 20 to 26 |
| Its row in a lookup block, once a run has 16,384 rows | | 2 × about 20 |
| Its share of the window's messages and inodes | 18 to 45 | Up to 1.5 MB of manifests in all |

The two copies of the row alone give 1.5 to 1.9 of the row and its data. With lookup blocks it is about 3, and a merge stores its inputs and outputs for some seconds.
**The two results below 2 are due to the link's other traffic, and the aim of 2 remains missed.** The highest ratios occur in the first seconds, when the manifests outweigh the rows.
In a run of 10 minutes at up to 300/s, the median after the first minute was 1.3 to 1.7, and merges reached 3.2. That run is unverified: it was stopped when the simulator's logs reached 6 GB.

| Option, none of which was built | Why not |
|---|---|
| Store data of up to 16 bytes in place of its hash | It would save about half of the stored bytes, but as much on the link: an estimated 36 bytes for 13. It changes the format, and every reader of `hash`. |
| No lookup blocks for densely patched files | A lookup of the present would read history again. |
| One copy of the rows | The loss of one object would lose retained points. |

## Scattered writes

| Writes of 256 bytes per window | Window | Seconds | Link (MB) | CPU of senders; receivers; storage servers (s) |
|---|---|---|---|---|
| 50,000, at 64 offsets in each 16 KiB | 1 | 3.1 | 16 | 2.7; 1.3; 0.8 |
| | 10 | 5.1 | 93 | 4.0; 3.3; 2.1 |
| 10,000, the same | 1, and 2 to 4 | 2.3, and 1.3 to 1.8 | 3.4 to 5.0 | 1.1 to 1.4; 0.8; 0.2 |
| | 10 | 1.9 | 19 | 1.4; 1.4; 0.4 |
| | 100 | 3.1 | 18 | 1.5; 2.2; 0.5 |
| 10,000, at 8 offsets, which the simulator reports exactly (`benchmarks.overwrites windows`) | 1; 10; 100 | 2.3; 1.9; 2.0 | 2.9 in each | |

With exact reports, the medians of each ten windows were 1.6 s at first and 1.9 at last, and between 1.2 and 2.2 with the machine's load.

**With 64 offsets, the aim of 1.3 is missed**: 1.6 at the tenth window, where it had been 1.9 to 2.2, and 1.4 at the hundredth, or 1.9 against the warm windows 2 to 4.
The simulator merges a write with the small extents before it, and reports 7 times the written bytes. Its servers and the senders alone then take 6.1 s of CPU time, against 4.8 for the whole first window.
Reported ranges of 16 KiB are also compared with the backup. That lookup resolves all patches of their 1 MiB blocks, and then reads the stored data, which is the receivers' growth.
Resolving only the requested bytes would save about 0.3 s of a window in one profile, and was not built. Comparing parts of a range would spare the link, but cost more time.

## Drift

`benchmarks.overwrites mix --duration 1080 --keep-all-seconds 540 --rate 160` is the two-hour run in 18 minutes. The second version ran for 630 s, partly at the same time.

| Seconds | Median age (s) | Cores | Mean memory; of the leader (MiB) | With the two changes below: cores | Memory; of the leader |
|---|---|---|---|---|---|
| 0 to 90 | 2.7 | 0.54 | 1,843; 554 | 0.54 | 1,719; 481 |
| 270 to 360 | 1.6 | 0.78 | 2,070; 701 | 0.71 | 1,822; 563 |
| 540 to 630 | 1.8 | 0.88 | 2,249; 805 | 1.01 | 1,966; 655 |
| 990 to 1,080 | 2.7 | 0.79 | 2,381; 914 | | |

- **Memory** grew in the maintenance processes, where glibc kept the buffers of the largest merge. They now call `malloc_trim` every 10 s. The guess that the detector's caches held it was wrong:
  they had 17 MiB. Arenas that exist before the fork still keep their free end, up to 64 MiB each.
- **CPU** rose 1.5 to 1.9 times. A part is the rate of windows, which doubled as the machine became calmer. The rest is the leader, whose maintenance spent two thirds of its time in the mass-change detector.
- The detector read each sampled block at an old point, and thus its history. It now skips a block whose present rows are mostly no newer than the base.
  For files with header updates, a comparison takes 167 to 272 ms, against 407 to 526, with equal results. **For the whole profile it gains little**, because most sampled files are truly overwritten.
- At this rate the profile has over 300 files, and so causes a hold about every 3 minutes. The repository still had 0.96 of the link's bytes after 18 minutes.
  The detector's base points and the holds keep the overwritten data, and tiering is not the cause: after 210 s with `keep_all_seconds = 30`, 548 MiB were live, against 544 with b17e983.

The run's check for failed maintenance had matched a log message that no longer existed, as had that of `benchmarks.soak`. The two-hour run itself has not been made.
