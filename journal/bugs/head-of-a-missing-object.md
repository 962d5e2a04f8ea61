# An invalid range of a missing S3 object was retried for 100 s

Suspected by a model tester of the backup site, by reading, and reproduced in a test.

## Cause

After a failed read, a HEAD request gets the size. Its 404 has no body, so it looked like [a gateway's](gateway-404.md).
A valid range was not affected, because its repeated GET reports `NoSuchKey`.

## Fix

A GET follows that 404.

## Test

`test_invalid_range_of_a_missing_s3_object_is_not_retried` in `tests/repository/test_store.py`
