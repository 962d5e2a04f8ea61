# A receiver encrypted uploads with the master key of another repository

Found by a model tester of the fix for unmounted repositories.

## Symptom

A receiver started before its mount and its peers. After the mount, `sync` confirmed a file that `restore`
found damaged.

## Cause

The receiver created a repository in the mount point, and cached its master key for the life of the process.

## Fix

In a directory, a process compares its key with the stored slot before each write, and again before it
acknowledges the write. It also does so before it reports corruption. A mismatch is a storage error, and the
retry uses the stored key. Comparing device and inode numbers was rejected, because a remount or a copy changes
them too. A process whose key file is revoked has no slot to compare, and continues as before.

## Cost

Two reads of a 40-byte file per write to an encrypted directory (not measured). Writes fail while both copies
of the slot are unreadable.

## Test

`test_stale_master_key_encrypts_no_object` and the next two in `tests/repository/test_encryption.py`
