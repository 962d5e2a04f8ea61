# One store error ended a running mirror

## Symptom

S3 answered 403 for 5 s. Replication resumed, but the mirror had exited, and the standby aged.

## Cause

Its loop caught only `DamagedPointError`.

## Fix

After a `StoreError` or `CorruptDataError`, each host leaves the shared command and joins it again,
with backoff. That is the path of an interrupted mirror, so no worker of a failed update runs beside the
next one, and it covers the hosts that only run tasks. A mirror that was promoted meanwhile exits with 0.
`--once`, and a repository that cannot be opened at the start, still fail at once.

## Test

`test_running_mirror_waits_for_an_unmounted_repository` in `tests/recovery/test_mirror.py`
