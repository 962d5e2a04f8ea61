# A second mass change got no hold

Found by a model tester of the fix for mass changes with a pause.

## Symptom

A scratch directory was deleted, a job wrote 60 results, and then the whole project was overwritten. No point
with the results was held.

## Cause

That fix moves the clean point back over any loss of the last 10 minutes. The second change then counted as a
continuation of the first, and a continuation added no hold.

## Fix

Every detection adds its holds. Only the alerts are merged. No attempt failed.

## Cost

A long change that is detected several times can use more of the 32 automatic holds. The alert names only the
first, and `fidsync points` lists the others.

## Test

`test_second_mass_change_gets_its_own_hold` in `tests/repository/test_mass_changes.py`
