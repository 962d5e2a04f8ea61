# Wrong wall clocks

A documented limit, which the fault checker had shown.

## Symptom

A receiver that restarted with its clock set back reported an old point as new. A coordinator's wrong clock makes
`--at` select a wrong point.

## Cause

A new process has only wall clocks for the time before its start. It took a negative age for zero.

## Fix

If its clock precedes the publication by more than 5 s, the receiver raises `point_stale` until the next point.

## Cost and limit

A receiver whose clock is behind the previous leader's raises the alert until then too.

A smaller step leaves a repository and clocks that equal those of a newer point, so it cannot be detected. Treating
every point from before the start as stale would raise the alert at each restart.

For `--at` no fix was found. A cut time that is an hour too early looks like a window that took an hour. The receiver's
time of the plan would separate them, but not say which clock is right, and using it would give the same wrong
answer whenever the backup site's clock is the wrong one.

## Tests

`test_old_point_is_stale_after_a_receiver_restart` in `tests/monitoring/test_backup_site_failures.py`. The remainders
are in `tests/known_issues/test_monitoring.py` and `test_restore.py`.
