# Detecting mass deletion and overwriting

## Problem

Release 0.1 held a point when the entry count fell by a tenth. Overwriting 400 of 470 files changes no
count, and a tenth of 2 billion entries takes more than an hour to delete, whereas the rule looked at
10 minutes. A rule per subtree needs the subtree's size, which no table has, and the normal load
deletes or rewrites 16,000 files per second.

## Options

Only the last was built. The figures of the others are calculated from the load generator's mix.

| Option | Why not |
|---|---|
| A table of file counts per directory | Every change updates all ancestors on the publication path, and "old" changes with time. |
| Count every changed file under its ancestors | It repeats replication's inode lookups, and adds link lookups. |
| Treat a new data version as an overwrite | The lab profile appends to or patches up to 62% of the files of an archive directory. |
| Entropy of the new data | Simulation output is incompressible too. |
| Ignore the age of files | Jobs replace most files of a busy directory within minutes. |
| Count a sample of 1 in 16, and examine a subtree only when its count could be a majority | Chosen. An examination samples 2,048 entries per tree level and compares the first 4 KiB of 32 files. |

The cursor and the counters are one replaceable object and not part of the manifest, so detection adds
no commit that could conflict with a publication. Detection returns the predicate that retention
prunes by, so retention cannot overtake it.

## What failed

- The first version compared every pair of points, and examined any subtree with enough changes. With
  5,000 files and 1,000 changes/s, each busy directory was due in almost every window: 7.5 CPU-seconds
  for 4 windows under the profiler. On a shared 2-core machine, it reported an overwrite about 3 minutes
  late. Three changes, measured only together, gave 3.9 CPU-seconds for 63 windows and 204,000 records,
  with a cheaper profiler timer and including three detections: created files offset the counter of
  recent files, small trees are sampled too, and up to 16 windows share one comparison.
- The sample misses the first few changes, so its base point already lacked 2 of 1,000 files and the
  subtree fell below the minimum size. The minimum now has 10% of slack, and the windows before the
  estimated start are read in full to find the clean point.

## Known limit

`sim load` on a small tree that has been idle for more than a day does destroy most old files of its
busiest directories, so the rule applies to it.
