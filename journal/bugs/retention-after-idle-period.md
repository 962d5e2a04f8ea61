# Retention pruned the last point before an idle period

Found by a model tester of the operator's tools.

## Symptom

A file was confirmed by `sync`, the source was idle while an hour and a day ended, and the file was then
deleted. After `keep_all_seconds`, no point had it.

## Cause

A cut without changes moves the time of the last point forward. Retention assigned each point to one
period by that time, so the point left the period that it had ended, and the next change superseded it.

The same mistake affected an hour with only partial points: the complete point that was the newest
during that hour expired by its own, older time.

## Fix

A refreshed point is also kept if a period ended between its predecessor's time and its own. Each kept
hourly or daily point keeps the newest complete point up to it.

Two other options were rejected. A field for the time of the first publication is exact, but changes
the format and does nothing for existing points. Deriving that time from `first_cut_time_ns` would let
a jump of the primary's wall clock expire a point.

## Cost

On a source with idle cuts, at most one more retained point for each hour and day.

## Tests

In `tests/repository/test_retention.py`: `test_last_point_of_a_period_is_kept_if_the_source_is_then_idle`
and `test_hour_with_only_partial_points_keeps_the_complete_point_before_it`.
