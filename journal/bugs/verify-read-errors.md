# `verify` reported a read error as a loss

Found by a model tester of the repository.

## Symptom

One of two hosts got status 403 for the runs of an intact repository. Both printed that both copies were
lost, and exited with 3.

## Cause

The task that checks metadata returned every storage error as a damaged copy, and two counted as a loss.

## Fix

A copy is damaged if it is missing or fails its checksum, or if it has a media error while the other is
intact. Any other error fails the task, so that host exits with it and another repeats the work.

## Cost

If neither copy is readable and one has a bad sector, `verify` stops with that error and exit code 1.

## Test

`test_verify_reports_a_read_error_as_an_error` in `tests/repository/test_storage_outage.py`
