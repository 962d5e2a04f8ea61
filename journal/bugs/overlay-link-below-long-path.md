# A changed hard link below a long path was stale after a remount

Found by a model reviewer, by reading.

## Symptom

In a writable mount, a changed file with two links and a path over 4,096 bytes gave `ESTALE` after a remount.

## Cause

The `stat` that creates the original's dentry failed with `ENAMETOOLONG`. The server still resolved the handle, so the
overlay kept a disconnected dentry.

## Fix

The child process descends 15 names at a time, with `env -C`. If it fails, the handle counts as unresolved.

## Test

`test_changed_link_below_a_long_path_is_readable` in `tests/recovery/test_mount_links.py`
