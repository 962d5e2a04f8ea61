# One unreadable source file stopped the comparison

Found by a model tester of the operator's tools.

## Symptom

After a media error in one replicated file, `verify --against-source` exited with 1 and without a report.

## Cause

A task reads a batch of files at once, and did not handle `UnreadableFileError`.

## Fix

The task bisects its batch. An unreadable file is reported by path as not compared, with exit code 3.
`--repair` does not resync it, because the backup has its only readable copy.

## Cost

A batch with one such file is read up to about three times, in about 30 requests.

## Test

`test_unreadable_file_does_not_stop_the_comparison` in `tests/recovery/test_against_source.py`
