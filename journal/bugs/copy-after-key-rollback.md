# A copy of a rolled-back repository undid a key rotation

Suspected by a model tester of the operator's tools, by reading, and reproduced in a test.

## Symptom

The repository was restored to a state before `key add` or `key revoke-others`, without losing a point. The next
`copy` made the revoked key file valid again at the destination, and deleted the slot of the new one.

## Cause

Any change of the repository's slots counted as [a new rotation](copy-and-key-rotation.md).

## Fix

`copy` refuses if the repository accepts a key file that the destination has revoked, or has neither the slot nor the
revocation of one that the destination accepts. Silently keeping the destination's keys was rejected, because the
operator must repeat the revocation at the repository.

## Cost

Adding a revoked key file again looks the same, and needs `key add` at the destination too.

## Test

`test_rolled_back_repository_undoes_no_key_rotation` in `tests/repository/test_transfer.py`
