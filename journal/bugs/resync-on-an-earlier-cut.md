# A resync compared a snapshot that preceded its request

A plan took the resync requests that existed when it was created, which is after its cut. A file that
changed without a record after the barrier, and whose resync was requested before the plan, was compared
in the older snapshot. The request then ended, `sync` returned, and every later point lacked the change.

The interval lasted for the listing of unlogged changes, which takes seconds on Lustre. A cut beside a
publication added the rest of that publication.

## Fix

A cut reads the request IDs before its barrier, and its plan takes only those. This costs one read of the
state store per cut. A later request waits for the next cut, as does the `sync` that follows it.

## Test

`test_resync_does_not_use_a_cut_that_precedes_its_request` in `tests/faults/test_overlap.py`
