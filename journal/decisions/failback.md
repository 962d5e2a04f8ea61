# Failback

This is the design of release 0.1. [Failback by differences](failback-differences.md) replaces its copy.

## Problem

After a promotion, users work in an overlay on the last point. A new source must receive that tree
and replicate into the same repository, without ever publishing a partial copy.

## Order of the steps

| Option | Outcome |
|---|---|
| Begin the epoch, then copy, so that replication overlaps the copy | Rejected by reasoning. The initial sync of an empty source ends at once, so the newest point would be a partial tree until the copy ended, and every mirror would delete its files. |
| Copy, then begin the epoch | Chosen. The new senders may already run; the promoted manifest refuses them. |

## An interrupted copy

| Option | Outcome |
|---|---|
| Resume, and skip files with equal size and time | Not built. It can keep a wrong file, and a tree that changed in between needs deletions and hard link repair: a second rsync. |
| Remove the partial copy and start again | Chosen. The built-in copy serves only the simulator. Lustre is filled by `restore` or rsync, and both resume. |

Removing a tree from a primary is the most dangerous thing that fidsync does. It needs a marker in
the state store, which is written only to an empty source, and the root has mode 0700 while the
marker exists. The marker is deleted before the root gets its real mode, so a crash between the two
leads to a refusal and not to a removal.

## Silent loss

Review found three ways to lose work without an error. Each now has a check:

- A job still writes to the tree. A second walk compares the names, sizes and times.
- The mount has died, so `--from` names an empty directory. Testing for emptiness was not enough: a
  trial wrote one file to the bare mountpoint, and began an epoch with 1 entry in place of 3,309.
  The tree is now measured against the last point with the mass deletion threshold.
- `--no-copy` is given for a source that was never filled, or only partly.

## Speed of the built-in copy

As one client process, it took 96 s for a million files on 32 cores, with 95 CPU seconds. These are
user CPU seconds of the main process for 105,377 entries, on the busy development machine:

| Version | Seconds |
|---|---|
| One process | 8.0, 10.8, 12.1 |
| The same without garbage collection, in one pair of runs | 6.6 against 10.4 |
| Rare collections, and batches of small files in worker processes | 2.8, 2.9, 4.3 |

The profile hid the collector: it charged 3 s to `NamedTuple._replace`. Directories, hard links and
large files stay in the main process, because other entries depend on them or they are streamed.
For a million small files it now uses 20 CPU seconds and its one worker 17. The main process, which
reads the point into one tuple per entry, is the next limit.

## Cost that remains

FIDs differ between file systems and the tables are keyed by FID, so a new epoch sends and stores
all data again. At 4 PB over 10 Gb/s, that is 37 days without a new recovery point. The copy knows
the mapping from old to new FIDs and could seed the new tables with the old chunk locations. That
was not built: rsync, which fills a real source, gives no such mapping.

[Adoption](adoption.md) has since removed this cost.
