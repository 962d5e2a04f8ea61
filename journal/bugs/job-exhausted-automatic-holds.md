# One job took all automatic holds

Found by a model tester of the operator's tools.

## Symptom

A job rewrote its 320 files 33 times, under one alert. A later overwrite of another directory got no hold.

## Cause

Since [the fix for a second change](second-mass-change.md), each merged change adds holds.

## Fix

A change that continues one of the same subtree adds holds only below half of the limit. All holds are
[in an alert](unreported-automatic-holds.md).

## Cost and limit

From then on, only the earlier versions of that job's files are held.

## Tests

`test_job_that_keeps_rewriting_its_files_leaves_holds_for_other_changes` in `tests/repository/test_mass_changes.py`
