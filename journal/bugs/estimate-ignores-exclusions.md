# The estimate of an initial sync included excluded data

## Symptom

It said 6.7 minutes, 9 s before the end.

## Fix

The source's size is only an upper bound if `paths.exclude` is set. During the walk, the bytes found so far are
extrapolated by the fraction of inodes visited. Afterwards only the time left is reported, from the pending bytes.

## Test

`test_initial_sync_estimate_omits_excluded_data` in `tests/monitoring/test_status.py`
