# Further automatic holds were in no alert

Found by a model tester of the fixes of holds, by reading.

## Symptom

After the operator released the hold in the alert, the others of that change stayed unnoticed. They kept their
points, and counted toward the limit of 32, after which a change gets no hold.

## Cause

The manifest names one hold for each change, and only the last loss of entries in the whole tree.

## Fix

One more `mass_deletion` alert lists every automatic hold that no other names. Releasing them together was
rejected: a merged change can be another incident, which the operator has not seen.

## Cost and limit

The alert can need several `release` commands, and appears after the upgrade for holds that were left.

## Tests

`test_every_automatic_hold_is_in_an_alert_until_it_is_released` in `tests/monitoring/test_backup.py`
