# A lost rebuilt run looked like an empty directory

Found by a model tester of the repository.

## Symptom

An `entries` run was lost and rebuilt, and then the rebuilt run was lost. `restore` wrote the directory
without its five files, and exited with 0.

## Cause

To narrow a loss, queries skip each directory whose inode row is no newer than the last complete point
before the lost run. A rebuild, or a comparison that corrects entries, writes no row for an equal inode.

## Fix

That reference point must not be affected by an earlier loss in the same table. If the run's FIDs are
known and the point has all its rows, no directory is skipped.

Dropping the test altogether was rejected: a large run has only a key range, and every older directory
in that range would lose its entries.

## Cost and limit

A second loss can mark more directories as damaged. If `resync` corrected entries without any recorded
loss, and they are in a lost run that is too large to list its FIDs, their directory is still skipped.

## Test

`test_lost_entries_of_a_directory_with_an_unchanged_inode_are_marked_damaged` in
`tests/repository/test_scrub.py`
