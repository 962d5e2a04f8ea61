# Rows in memory hid a lost run

Left by the fix of the [disk cache](cache-hid-lost-run.md), and found by a model tester of the repository.

## Symptom

A window patched a file whose run had lost both copies, and `sync` confirmed the point.

## Cause

Decoded rows stay in memory until they are evicted, and not for a minute as documented. Nothing asked the
store again.

## Fix

A view of a plan or job requires each run that a lookup or scan reaches to exist, once per process and plan.
A loss before `sync` therefore fails its window, which makes the scrub record it.

A shorter expiry was rejected, because any interval leaves the same gap. So was a listing of all second copies
at each publication: its cost follows the size of the repository, and in a versioned bucket the delete markers.

## Cost and limit

One request of one byte for each run that a window reaches on each receiver, concurrent within a level. It was
not measured. Corruption of both copies, and the loss of a run that no window reaches, wait for the scrub.

## Tests

`test_window_uses_no_cached_rows_of_a_lost_run` in `tests/repository/test_cache.py`
