# `verify --repair` waited 10 minutes after a promotion

Found by a model tester, whose command did not end within 60 s.

## Cause

With `-c`, a repair waits for a new point, and so does `--against-source`. A promoted repository accepts none.

## Fix

Both fail at once. `--repair` still repairs the metadata, records the damage and prints its findings.

## Test

`test_promoted_backup_does_not_wait_for_the_source` in `tests/recovery/test_verify.py`
