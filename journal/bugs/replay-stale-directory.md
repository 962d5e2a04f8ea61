# A replay resolved a renamed directory, and ignored misspelled fields

Found by a model tester of the clients.

## Symptom

After a rename of `run` to `run/../kept`, an unlink of `run/output` succeeded. A misspelled `stream` selected stream 0.

## Cause

The cached entry was dropped before the target was resolved, which cached it again. The decoder skipped unknown fields.

## Fix

The entry is also dropped after the rename, and an unknown field is a malformed line.

## Cost and limit

A trace with fields of its own must have them removed.

## Tests

`test_stream_sees_a_rename_whose_target_leads_through_the_directory` and `test_replay_stops_at_the_first_bad_line`
in `tests/sim/test_replay.py`
