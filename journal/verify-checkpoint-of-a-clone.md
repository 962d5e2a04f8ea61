# `verify` resumed its checkpoint on a clone

Left by [an earlier fix](verify-checkpoint-of-another-disk.md).

## Symptom

Another program copied the repository after a `verify` had saved its progress. On that clone, `verify` continued from there, and passed
although a pack of the clone was corrupt.

## Cause

The clone had the marker of the checkpoint file, or the stored checkpoint itself.

## Fix

Both kinds of checkpoint record the change time of a marker, which no program that copies files can set, or on S3 the URL. Unlike that of the
root, it does not change when the repository is written. A checkpoint file gets a new marker at each save, so a block-level clone from before the last
save lacks it. The inode number was rejected, because it can differ between the hosts of a shared `verify`.

## Cost and limit

One small write and one deletion for each save of a file. `chown -R` restarts a `verify`, and so does a checkpoint of an earlier release. A kill
during a save can leave a marker behind.

A block-level clone that includes the last save, or one of a read-only repository, has the same bytes and times as the original, so nothing in the
file system distinguishes it. The same holds for a bucket that is replaced at its URL.

## Tests

`test_checkpoint_is_not_resumed_on_a_clone` and the one after it in `tests/recovery/test_verify.py`
