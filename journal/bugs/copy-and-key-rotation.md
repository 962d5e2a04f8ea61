# A copy undid a key rotation at its destination

**Found by** a model tester of the repository. After `key add` and `key revoke-others` at the destination, the next
`copy` made the revoked key file valid again, and deleted the slot of the new one.

**Cause.** `copy` mirrored `encryption/`, and its test for changes at the destination covered only the manifest.

**Fix.** The marker records the valid slots of the last update, so a copy can tell which side has rotated. It follows
the repository's rotation, keeps the destination's, and refuses if both have rotated. It deletes only objects that it
listed before that decision, so a concurrent rotation keeps its new slot and its revocation.

| Option | Why not |
|---|---|
| Copy the keys only once | A key file that is revoked at the repository would still open the moved one. |
| Merge both rotations | A key file would open the destination after `key revoke-others` there. |

**Cost.** A few listings per pass.

**Test.** `test_key_rotation_at_either_location_is_kept` in `tests/repository/test_transfer.py`.
