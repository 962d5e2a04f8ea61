# A refused `hold --at` locked one of its points

Suspected by a model tester of the operator's tools, by reading, and reproduced in a test.

## Symptom

`LABEL:partial` held another point than `TIME` selects. `hold --at TIME --lock-until DATE LABEL` failed, but had locked `LABEL`,
and with it the unwanted partial hold, for up to 10 years.

## Cause

The command committed the two holds separately. A kill between the commits also left the partial point without its hold.

## Fix

`add_hold` adds both in one commit. No attempt failed, and it costs nothing.

## Test

`test_refused_hold_at_a_time_changes_nothing` in `tests/recovery/test_partial_points.py`
