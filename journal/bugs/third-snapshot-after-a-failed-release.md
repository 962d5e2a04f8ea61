# A failed release left three snapshots

The cut beside a publication waited until the confirmation of the previous window had ended, but also followed
one that had failed. That confirmation destroys the previous snapshot, so the source then had three. The
error also ended the cycle, which discarded the new cut after it had frozen the source.

## Fix

No cut overlaps a publication after a failed confirmation.

## Test

`test_failed_release_of_a_snapshot_prevents_the_cut` in `tests/faults/test_overlap.py`
