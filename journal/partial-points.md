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
delays one window by an estimated 7 minutes or more. An index of excluded files would remove that,
at the price of a lookup for every deletion.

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

## An open problem: checkpoints that are rewritten without a pause

With a checkpoint of 60 s of link time, `/home` was up to 69 to 81 s behind. We blamed an overloaded
host, but a second run on a much quieter one gave 70 to 100 s, and 316 s for the complete point with renames.
A single burst delays `/home` by only 12 s. Barriers took 10 to 30 ms, so they are not the cause. The
logs show windows that send nothing: the likely cause is that a job which would miss the objective gets
the whole link, while windows defer all data outside the priority paths. A small share for windows is untried.
