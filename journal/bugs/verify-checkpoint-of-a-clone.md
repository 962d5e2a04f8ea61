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
file system distinguishes it. For a resumed run, such a clone with a damaged pack is the same input as the original whose pack was damaged after its
check, so only a run that never resumes could fail on it. The device ID would differ, but it also changes at a reboot and between hosts.

A bucket that was replaced at its URL is recognized by the upload time of the marker, or of `create-if-absent-probe` if it is read-only. That costs one more
read per marker. Replication by the server can keep that time, and is then like a block-level clone.

## Tests

`test_checkpoint_is_not_resumed_on_a_clone` and the one after it in `tests/recovery/test_verify.py`, `tests/repository/test_verify_bucket.py`, and
the expected failure `test_checkpoint_is_not_resumed_on_a_block_level_clone` in `tests/known_issues/test_verify.py`
