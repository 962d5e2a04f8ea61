# `restore --skip-existing` did not name a pending directory that the destination had

Found by a model tester of restores and mounts.

## Symptom

With `--partial`, a directory that the point had not yet listed stayed empty in the destination, and the command exited with 0.

## Cause

Such an entry has no type yet. The planner took it for a file, whose name existed.

## Fix

An existing directory is no conflict for an entry of unknown type, so the report names that entry. This also covers a
damaged one. An existing file still hides it.

## Tests

`test_pending_directory_is_named_although_it_exists` in `tests/recovery/test_merge.py`
