# A restriction did not protect a version that `rename` had replaced

Found by a model tester of restores and mounts.

## Symptom

An editor saves a file by renaming a new one over it. The owner then moves the file into a private directory, or
gives it mode 600 and later deletes it. In `mount --all`, other users could still read all versions but the last.

## Cause

Later permissions were looked up by inode, and by path in the newest point. A replaced inode gets no later change, and
its path no longer exists.

## Fix

If another inode took the name of a deleted one in the same point, the user also needs access to that inode's last version
and location. This repeats along later renames. Looking up every inode of a name would take thousands of queries for a file that is
saved in each window, so only the last of them and those that still exist count.

## Cost and limit

Up to four more cached queries for each deleted inode on the path of another user's file. A file that is deleted and created again
within one window counts as replaced, which can only deny access. A version is not protected by a successor that was moved
away in the window in which a third file took its name, once that successor is deleted.

## Tests

`test_restriction_protects_the_versions_that_a_rename_replaced` in `tests/recovery/test_revocation.py`

## Found by a model tester of this fix

A successor that only pruned points had could lose its `inodes` rows before its `entries` row, which looked like a lost run and denied a public file.
Only successors that a retained point has count now: `test_replacement_that_only_pruned_points_had_is_ignored`.

Pruning also removes the row that links two versions, and then the older one is readable again. That stays open. Keeping the row would need a new rule for compaction,
which was not attempted.
