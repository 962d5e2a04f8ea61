# A gateway's 404 counted as a lost object

Found by a model tester of the backup site.

## Symptom

For 3 s, a proxy answered every S3 request with a plain 404. `promote --mirror` deleted six intact files as damaged.

## Cause

Every 404 but `NoSuchBucket` was a missing object.

## Fix

Only `NoSuchKey` is. A 404 without one of S3's codes is a transient error, and is retried.

## Cost and limit

A wrong endpoint that answers 404 fails after 100 s. A server must send `NoSuchKey`, as S3 specifies.

## Tests

`test_reply_404_of_a_gateway_is_not_a_missing_object` and `test_every_s3_operation_outlasts_a_transient_error`
in `tests/repository/test_store.py`
