# An outage outlasted the point before a mass overwrite

Found by a model tester of request histories.

## Symptom

360 of 500 files were overwritten. 160 reached a point, and the server of the others then stayed down for longer than `keep_all_seconds`. There was no hold,
and the only point with the original data was pruned.

## Cause

A counter outlived an outage, but retention spared its base for only 30 s after its last change. A later base lacks the first losses.

## Fix

While a server is unavailable, a counter stays active however long it is idle.

## Cost and limit

Up to 24 points outlive their retention during an outage. As at other times, they are those of the four largest counters of each rule.

## Test

`test_retention_keeps_the_clean_point_during_an_outage_that_splits_an_overwrite` in `tests/repository/test_mass_changes.py`
