# The cache hid a lost run

Suspected by a model developer, and reproduced by a model tester of the repository.

## Symptom

Both copies of a `chunks` run were deleted on S3, and its file was patched. `sync` confirmed a point from
which that file could not be restored. Without a cache, the window found the loss.

## Cause

A run entered the disk cache when it was written, and was served from there for its whole life.

## Fix

A cache hit requires that the process has found the object in the store within the last 10 s. Writing
the object does not count. A request for every hit would cost the latency that the cache exists to save.

## Cost and limit

Each process makes one request of one byte every 10 s for each cached object that it reads. The effect
on throughput was not measured. As on any store, decoded rows stay in memory for a minute, so a loss
just after a read is found later, as is that of a run which no window reads.

## Test

`test_lookup_fails_if_only_the_cache_has_a_run` in `tests/repository/test_cache.py`
