# One unreadable copy aborted `verify`

Found by a model tester of the [fix for read errors](verify-read-errors.md).

## Symptom

One copy of a run gave `EACCES`, and the other was intact. `verify` and `verify --repair` exited with 1 before
they read any pack.

## Cause

That fix raised every error other than a loss or a media error, even beside an intact copy.

## Fix

Any error counts as a damaged copy if the other is intact, as in the scrub. No attempt failed.

## Cost

A transient read error of one copy is reported as a damaged copy.

## Test

`test_verify_reports_an_unreadable_copy_if_the_other_is_intact` in `tests/repository/test_storage_outage.py`
