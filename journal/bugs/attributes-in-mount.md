# `mount --all` served the attributes and symlinks of a directory that had become private

Found by a model tester of restores and mounts.

## Symptom

After `chmod 700` of a directory, another user could not open its files in older points, but could read their `user.`
attributes and the targets of its symlinks.

## Cause

Only `open` and `opendir` checked the later permissions.

## Fix

`readlink` and `listxattr` check the directories above, and `getxattr` of a `user.` attribute also the inode, as Linux does.
ACLs and security labels stay readable like the result of `stat`: the kernel requests them in the caller's name for its own checks.

## Tests

`test_restriction_protects_attributes_and_symlinks` in `tests/recovery/test_revocation.py`
