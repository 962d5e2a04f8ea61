# Failback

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

## Cost that remains

The built-in copy is one client process and is CPU-bound: a million files took 96 s, with 95 CPU
seconds. It fills only the simulator, so it was not made parallel.

FIDs differ between file systems and the tables are keyed by FID, so a new epoch sends and stores
all data again. At 4 PB over 10 Gb/s, that is 37 days without a new recovery point. The copy knows
the mapping from old to new FIDs and could seed the new tables with the old chunk locations. That
was not built: rsync, which fills a real source, gives no such mapping.
