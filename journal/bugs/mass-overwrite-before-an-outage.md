# An overwrite before a server's outage got no hold

Found by a model tester of the operator's tools.

## Symptom

1,200 old files were overwritten, and their storage server crashed before the next cut. After its return there was no hold and no alert, and retention
pruned the originals.

## Cause

The new inodes arrived after partial points, so the base of the comparison was one of those. Files that are pending in the base were left out of the
comparison of contents, which then found no overwrite.

## Fix

A file is left out only if its data is pending. If only its inode is, the base still has its last exact version. The alert names the last point in which
no affected inode is pending, which is held too. Holding only the complete point before the partial ones was rejected, because it can precede the files.

A model tester of this fix showed that an outage of over an hour split an overwrite in two, because the count of the first half expired. No count
now expires while a point omits a server.

## Cost and limit

One more read of `pending` for each detection, and up to two more holds. The alert comes only after the server returns. Until then retention keeps the point
before each pending path.

## Test

`test_overwrite_before_an_outage_holds_the_last_exact_point` and `test_overwrite_that_a_long_outage_splits_is_held` in `tests/repository/test_mass_changes.py`
