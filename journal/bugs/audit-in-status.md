# `status` did not name the audit

Found by a model's review of the upgrade.

## Symptom

After an upgrade, points stayed partial with one pending file and no cause.

## Cause

The audit makes the root pending, and the receiver did not report its cursor.

## Fix

`status` has the line `Audit` and the field `is_auditing`, and `point_stale` names it.

## Cost and limit

One more field in the receiver's reply.

## Tests

`test_status_names_an_unfinished_audit` in `tests/monitoring/test_backup.py`
