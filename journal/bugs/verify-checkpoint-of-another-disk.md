# `verify` resumed the checkpoint of another disk

Suspected by a model tester of the operator's tools, by reading, and reproduced in a test.

## Symptom

Two copies took turns at one mount point. With the `--checkpoint` file of an interrupted run on the first, `verify`
passed the second although its pack was corrupt.

## Cause

The file identified a copy [by its URL](verify-checkpoint-of-other-copy.md).

## Fix

The first save writes a marker with a random name into the repository, and the file is resumed only where that exists.
For a read-only directory, the file has the change time of the root instead.

| Option | Why not |
|---|---|
| The device or file system ID | It can change at a reboot, and differs between the hosts of a shared `verify`. |
| A change time for every repository | Writes change it, which would restart a scrub of weeks. |
| One permanent ID in the repository | `rsync` would copy it. |

## Cost and limit

A file of an earlier release starts from the beginning in a directory, and so does one of a read-only directory whose root
has changed. A copy that another program takes during a `verify` needed [another fix](verify-checkpoint-of-a-clone.md). Read-only
block-level clones are not distinguished, nor are read-only buckets of one name at two endpoints.

## Test

`test_checkpoint_is_resumed_only_on_its_own_disk` in `tests/recovery/test_verify.py`

**Regression.** A model tester of this fix found that each pass of `copy` deleted the marker at its destination, so that `verify`
started again. `copy` now keeps markers, as `test_copy_keeps_the_marker_of_a_checkpoint_file` checks.
