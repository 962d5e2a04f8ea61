# A copy that found new damage skipped a key rotation

Found by a model tester of the operator's tools.

## Symptom

While a lost pack kept the destination at its earlier points, only the revoked key file opened it.

## Cause

The pass returned before it updated the slots.

## Fix

It updates them first. The master key is the same, so the earlier points open with the new key file.

## Test

`test_copy_that_keeps_its_earlier_points_follows_a_key_rotation` in `tests/repository/test_transfer.py`
