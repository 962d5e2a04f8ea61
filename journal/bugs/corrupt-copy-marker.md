# A corrupt marker stopped the updates of a copy

Found by a model tester of the operator's tools.

## Symptom

With a corrupt `copy/VERSION.json`, `copy` failed. Without it, the destination was refused as not empty. After a flipped bit, it
could count as a copy of another repository. Its points stayed restorable.

## Cause

The marker had one copy and no checksum, and only it shows that the destination has no commits of its own.

## Fix

Each version has a checksum and a second copy. Both are written with create-if-absent, so [an overtaken pass](overlapping-copies.md) fails
even if the other pass's first copy is lost. Updating a destination without any marker was rejected: a hold or promotion that it has and the
repository lacks can be its own, or one that the repository has since ended.

## Cost and limit

One more write and listing for each version. A marker of an earlier release gets its second copy in the next pass. The loss of both copies
still needs a copy to an empty location.

## Test

`test_copy_is_updated_after_damage_to_its_marker` in `tests/repository/test_transfer.py`
