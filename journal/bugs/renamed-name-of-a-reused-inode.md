# A renamed name stayed in points after its reused inode was deleted

Found by a model tester of the core.

## Symptom

After a shard's rollback, a new file reused the FID of a stale name on another shard. One window renamed that name and deleted the
new file. Later complete points had the name without an inode, so `restore` exited with 3.

## Cause

For a deleted inode with more names than links, a window listed only the parents that the backup had. The new parent was not among them.

## Fix

If such an inode was also renamed, the window lists each directory that it has records for.

## Tests

`test_name_that_is_renamed_in_the_window_that_deletes_its_reused_inode` in `tests/regressions/test_renamed_lost_inode.py`
