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

A count that stayed 1 was at first accepted if the directory had a ctime, so that a damaged count would not stop
replication. A model reviewer noted that other threads could keep one of several stripes unfetched through all five
attempts, and that the mtime would then be too old. Nobody has seen that. Such a striped directory is now unreadable, so
it is pending and the next window reads it again. The cost is that a damaged count keeps points partial until LFSCK
repairs it. The test is `test_striped_directory_with_an_unfetched_stripe_is_unreadable`.

The load test now cancels the locks before it reads a snapshot.
