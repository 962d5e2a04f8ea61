# An early scan made the watchdog cancel a long window

The watchdog ends a plan that has been resumed for 10 minutes without a new saved result. It counted each
dispatcher with the same plan ID as an attempt, and the scan beside a publication creates one with the ID of
the window that is being published. So a window with a reserved ID that had lasted over 10 minutes, such as the
second of a catch-up, counted as stalled just during its publication. The watchdog then cancels the cycle and
destroys the snapshot, and an unfinished publication loses the whole window. A cut that lasted as long had the same effect on
its own window.

## Fix

Only a resumed plan counts as a repetition.

## Test

`test_scan_beside_a_long_window_is_no_repetition_of_its_plan` in `tests/faults/test_overlap.py`
