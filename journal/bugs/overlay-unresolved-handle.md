# A failed handle lookup separated two hard links, and lost a write

Found by a model reviewer, from the kernel's source.

## Symptom

After a `chmod` of a file with two links and a remount, the server failed once to resolve the file's handle.
A write through one link succeeded. Opening the other link for writing then restored the old data.

## Cause

The server replied `EIO`. `exportfs_decode_fh` turns every error except `ENOMEM` into `ESTALE`, after which the overlay
continues without the original. The links became two overlay inodes, and each copied the original data.

## Fix

If the overlay's index has the inode, every failure is answered with `ENOMEM`, so the lookup fails and can be repeated.
Other copies need no original, and stay readable.

## Test

`test_unresolved_handle_does_not_separate_links` in `tests/recovery/test_mount_links.py`
