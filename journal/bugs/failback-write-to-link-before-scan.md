# A failback missed a write to a hard link at its start

Found by a model reviewer, by reading.

## Symptom

A job wrote to a hard link of a writable mount just after a final failback had started. The failback succeeded,
and the file's other links had the old data on the source.

## Cause

The other names were copied up once, before the first scan of the upper layer. Both scans then saw only the written name, and agreed.

## Fix

The names are copied up again before the last scan, so the failback reports that the tree has changed.

## Test

`test_failback_notices_a_write_to_a_link_before_its_scan` in `tests/recovery/test_mount_links.py`
