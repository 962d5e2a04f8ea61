# A second overwrite got no hold under a short retention

Found by a model while it wrote the test for [a job with pauses](pausing-job-exhausted-automatic-holds.md).

## Symptom

A job rewrote its files, and 20 minutes later they were overwritten again. Retention had pruned every point in between but
the last. Only the point before the job was held, so its output was lost.

## Cause

A counter lives for up to an hour, and its base was the point of the first change. The substitute for that pruned point preceded
the first change, so both looked like one burst.

## Fix

If a substitute shows a mass change, the start of the counter's last burst is examined too. Protecting each base from retention was
rejected, because there can be thousands.

## Cost

One more comparison in that case.

## Test

`test_second_change_is_held_after_the_point_of_the_first_was_pruned` in `tests/repository/test_mass_changes.py`
