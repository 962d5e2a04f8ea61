# Partial points and backfill

## Problem

In 0.1 a window was one transaction. A 7-byte file waited 62 s behind 120 MiB on a slow link, one
unreadable file discarded a window, and a walk published nothing until it ended.

## The budget is a deadline, not a byte count

A byte budget makes the choice of what to defer a pure function, but needs an estimate of the link's
rate. Worked through, not built: an estimate of 1 GB/s on a link that has just fallen to 2 MB/s gives
one window of 25 minutes, so a deadline was needed anyway. The deadline alone is one mechanism. The
simulation test supplies the clock, so a seed still reproduces a failure.

Inode tasks get their own share of the time. With one deadline for the window, a catch-up that is
limited by CPU would defer all small files after 3 s, although the link is idle.

## Keys of the `pending` table

A job's rows carry the ID of an older point, so one key can get two versions with one point ID.

| Key | Why not |
|---|---|
| FID, with all ranges as the value | A later window's row would repeat the job's ranges, and the job cannot change that row. |
| FID and a fixed segment | With 16 MiB, six tasks need 48 s at 2 MB/s before a window can stop. With 1 MiB, a walk that finds 4,096 files of 100 GB writes 400 million rows. |
| FID, offset, length, point of the change | Merging and then shrinking can return to a key that the same job has deleted. The tombstone would win, and the range would be lost. |
| **FID, offset, ID of the commit** | Chosen. A key is written once and deleted once, so on a tie the tombstone is newer. No table needs a commit column. |

`chunks` has no ties, because a window and a job divide a file only at block boundaries.

A job adds rows for the remainder of a range. If a later window has deleted the file, such a row
would appear in points that were already complete. `pending` therefore has `resets_file`, as `chunks`
has, and a deletion needs no lookup.

## Returning to complete points

First design: only jobs resolve pending ranges. A log that is appended to every second then never
leaves the table, because each job makes the windows beside it defer the log again. And a file that
misses one deadline during an 11-hour job waits 11 hours. So windows also resolve the files that the
job does not own, and after each job one window runs alone.

## Counts

Counters of pending files drift, because a window's deletion and the job's copy can both subtract
the same file. The manifest keeps two sets of FIDs instead, stored by reference. Their size follows
the pending files, and a commit that changes one rewrites it: at most 2 bytes per scattered file.

## Rule changes

Walking the source wherever the remaining patterns differ is exact for `/scratch`, but a full walk
for `*.tmp`. Scanning the backup for files without data is exact for both, but reads the `inodes`
table. Literal paths use the first and all other patterns the second. At 2 billion files the scan
takes an estimated 7 minutes or more, and at first delayed one window by that much. An index of excluded
files would cost a lookup for every deletion. Partial points during the scan would be exact nowhere,
which is no better than none. So windows share the scan, and their points record the union of the old
and new patterns until it ends. gitignore syntax cannot express every union of lists with negations.

## Retention and outages

"Time without publication does not age points" needs a definition of an outage that fits cuts 1 s
apart and 9 minutes apart. A fixed cap per interval cannot. An interval now counts for at most twice
the recent ones, starting at 2 s. The error is always toward keeping points longer.

## Found while building it

- A small file that is written is sent without a lookup. When the budget deferred it, its old size
  was unknown, and a truncated tail stayed in the backup: a wrong complete point. The simulation test
  found it with its first seed.
- A shard restored from a copy brings back a name whose inode another shard has deleted. That
  directory is not among the changed inodes, so the point had an entry without an inode. A window
  without records now also lists the directories that link to a deleted inode.

## Checkpoints that are rewritten without a pause

With a checkpoint of 60 s of link time, `/home` was 69 to 100 s behind, and the complete point up to
316 s old with renames. We first blamed an overloaded host. The coordinator's log showed three causes.

1. A job that needed the whole link made windows defer everything. For 48 s each window sent 0.0 MB,
   while the pending files grew from 5 to 7,754. That frees almost nothing: small changes take 3% of
   the link, and the next job has to send them.
2. Beside any other job, every window sent 21 to 24 MB in 5 s, 35% of the link, although the load needs
   20%. The rest went to the start of a checkpoint that was replaced seconds later. That job took 149 s.
3. With renames, a cut holds the checkpoint and a part of its successor: 1 to 2 checkpoints.

| Option | Result |
|---|---|
| **A byte allowance for whole files** | Chosen for 1 and 2. In place, where it acts alone, a job takes 73 to 76 s; 75 s is the limit beside the load. |
| The same without an initial credit | The first window beside a job runs before the rate is known. Its debt deferred up to 837 small files for 10 s. |
| An allowance beside every job | Not built. A file slightly above it would wait for an 11-hour job. |
| Omit open files from the job | Not built. The point would not be complete. |
| Wait for a cut with few pending bytes | Not built. The link idles, and such a cut may never come. |
| Move the job to any point that needs fewer bytes | Not built. With delete and recreate it prefers the cut just after the deletion, so no point would hold a whole checkpoint. |
| **Move it only if open files account for the saving** | Chosen for 3. The remaining bytes only fall, so a job cannot be postponed forever. |

| Maximum age in place, renamed, recreated | Complete point | `/home` |
|---|---|---|
| Before, two runs | 163–179, 267–316, 163–267 s | 69–100 s |
| After, while other tests exhausted the host's memory twice | 264, 331, 123 s | 84, 90, 83 s |
| After, on a host with a load of about 90 | 170, 195, 64 s | 12.3, 12.8, 15.0 s |

In two of the three runs that lacked memory, the final `verify` failed because it lost its snapshot.

A test of the last rule failed only on a freshly booted host. A job's start time came from a default
factory that had bound the real clock, so the simulation had compared it with its virtual one.

## Costs that were not bounded by the change

| Problem | Rejected | Chosen |
|---|---|---|
| While pending data prevented a log's first clear, each window reread the FIDs of all its records (159,000 inodes). | Clearing the first record breaks purge safety. Forgetting the FIDs is wrong if the source later cannot list its changes. | Keep the bitmap, and read only its intersection with the source's list of changed inodes. |
| A job could copy a directory that was moved under an excluded path, because a window compared only 20,000 pending files. | If the job skips them, its point stays partial. Comparing all pending files costs too much under a steady flow of such moves. | A receiver lists the subtree in the backup, unless it has more entries than there are pending files. |
| A restarted shard during a walk caused a search of all inodes for orphans. | A set of the inodes without an entry can reach 10^8 during an initial sync. | A restart loses a record only together with its effect, so the window compares all FIDs of the remaining records. Lost records need the search, but only among rows after the last complete point. |
| A failing mass-change detector stopped retention. | Ignoring the failure could prune the last point before an attack. | After 10 failures, retention continues and keeps the detector's base. |
| The `parents` row of a lost entry was never deleted. | A rebuild of the index slows link lookups for hours. | The scrub deletes such rows. It reads the table once per lost run. |
| An excluded file whose `stat` fails kept points partial. | A placeholder for every match of `paths.exclude`: it may be a directory, or have an included link. | A placeholder for the files of `fidsync exclude`. |

We also believed that lost records during a walk of a subtree cause a full comparison. A test of that
case reads no idle inode at the source; the only cost was the search for orphans.
