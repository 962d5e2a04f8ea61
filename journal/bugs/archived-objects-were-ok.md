# The state was ok while the packs were archived

## Symptom

Every read of a pack failed with `InvalidObjectState`. An alert named the cause, but the state was `ok`.

## Cause

Only recorded losses made the state `damaged`, and a read error is not a loss.

## Fix

If an object fails for 10 s with any error while the manifest is readable, the scrub checks whether the
newest point needs it. If so, it reports `UnrestorableError`, which becomes `point_damaged`. The rule names no
error code, so it also covers a disabled KMS key. Recording the packs as lost was rejected: the source
would send everything again, although the data can be retrieved.

Behind a proxy that injected the error, the state was `damaged` after 13 s, and `ok` 2 s after its end (one run).

## Test

The two tests of archived objects in `tests/repository/test_scrub_schedule.py`, and
`test_receiver_that_cannot_read_the_newest_point_makes_the_state_damaged` in `tests/monitoring/test_status.py`
