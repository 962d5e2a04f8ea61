# A worker failed its requests after the revocation of its key file

Found by a model's review of the worker processes and the membership.

## Symptom

A running receiver outlives the revocation of its key file. But a worker that had restarted since answered with a
configuration error, which fails the window: senders do not repeat such a request on another receiver.

## Cause

Each worker read the key slot at its first request.

## Fix

The main process passes its master key with the reply to each heartbeat. In a directory, a worker still compares the
key with the stored slot around each write.

## Test

`test_restarted_worker_outlives_the_revocation_of_its_key_file` in `tests/test_workers.py`
