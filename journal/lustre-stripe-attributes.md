# Striped directories with a modification time of 0

## Problem

The Lustre load test passed at 46c6780 and failed at 1cc4bb2, whose adapter was the same. Its last
point equalled the snapshot, but one directory had an mtime of 0, unlike the live tree.

Both runs' repositories had such rows, three and two, always for a directory that had just been
migrated to one stripe: all times 0, size 0 and link count 1. So the passing run had published wrong
points too. The test read the snapshot through the agent's own mount, whose cache repeated the wrong
value, and only the last point was compared with anything else.

## Cause

A client computes a striped directory's attributes from the inodes of its stripes. It creates those
empty, and `lmv_revalidate_slaves` fetches a stripe only if no lock on it is cached. I cleared the
client's locks and inodes, made one call, and then read the directory's attributes:

| Preceding call | Link count, mtime |
|---|---|
| None; a lookup of a child or of an absent name; `getxattr`; eight concurrent `stat` calls | Correct |
| A lookup of the stripe by FID, which Lustre refuses | 1, 0 |
| The same after a lookup of the directory | Correct |
| `stat`, then the kernel drops its inodes | 1, 0 |

The agent makes the refused lookup whenever a record or a `zfs send` stream names a stripe. My first
guess, a race between its threads, was wrong.

## Options

| Option | Result |
|---|---|
| Look up directories before stripes | Not built. A FID does not tell which it is, and memory pressure has the same effect. |
| Read again if a time is 0 | Not built. With several stripes, the maximum hides one that is missing. |
| Cancel the mount's locks and read again if the link count is 1 | Chosen. One unfetched stripe makes the count 1, and cancelling corrected both cases above. |

A count that stays 1 is accepted if the directory has a ctime, because a damaged count must not stop
replication. If other threads kept one of several stripes unfetched through all five attempts, that
directory's mtime could still be too old; I have not seen that.

The load test now cancels the locks before it reads a snapshot.
