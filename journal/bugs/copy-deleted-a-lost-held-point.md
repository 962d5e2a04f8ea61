# `copy` deleted the last intact copy of a held point

Found by a model tester of the operator's tools.

## Symptom

The repository lost a page of points, one of which had a locked hold. After `verify --repair`, the next `copy` reported
success, and removed those points from the destination.

## Cause

Only `lost_point_ids` stopped the update, and the repair clears it.

## Fix

A point that the destination has, and that the repository holds but lacks, counts as new damage. The output no longer calls a lost point
damaged in both locations. Keeping held points in `lost_point_ids` was rejected: a lock would keep the alert for years, and repositories
that are already repaired would not be covered.

## Cost and limit

That destination is not updated until the hold is released, so a locked one needs a copy to a new location. An acknowledged point without a
hold counts as pruned.

## Test

`test_copy_keeps_a_held_point_that_the_repository_has_lost` in `tests/repository/test_transfer.py`
