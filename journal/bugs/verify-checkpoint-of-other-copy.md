# `verify` resumed the checkpoint of another copy

Suspected by a model tester of the repository, and reproduced by one of the operator's tools.

## Symptom

With the `--checkpoint` file of an interrupted run on the original, `verify` passed a copy that lacked a pack.

## Cause

The checkpoint identified the repository only by its ID, which copies share.

## Fix

The file records the repository's location, and a run at another location starts from the beginning.
A refusal would stop a shared `verify` whose hosts mount the repository at different paths.

## Cost and limit

A file of an earlier release starts from the beginning too, as does a takeover by a host with another path.
A copy that replaces the original at the same location is not distinguished.

## Test

`test_checkpoint_of_another_location_is_not_resumed` in `tests/recovery/test_verify.py`
