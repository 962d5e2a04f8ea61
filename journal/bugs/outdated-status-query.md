# `status` showed the result of an outdated query

Found by a failure of `test_unreadable_file_is_named_and_flagged_above_the_cap` in CI.

## Symptom

`status` reported one pending file, but had no section `Most pending data`. The test had always passed on an
idle machine, and failed at once on a busy one.

## Cause

The leader spends at most 5% of its time on each expensive query, with a credit of one second. When earlier
commands have used that up, a command gets the previous result. That is intended and has its own test, but the
manual did not say so, and the failing test expected a current result from its first command.

Reading that code showed a bug. The subtrees of pending files are queried only for a command. If that took over
2 s, the command got the previous result, however old. `resync_subtrees` could thus name the paths of an incident
of last week instead of the current ones.

## Fix

A result expires a minute after a query could have replaced it. Until there is a new one, `resync_subtrees` is `/`
and the other fields are null. The test keeps its expected values, and waits for them.

A guess that was dropped: giving a command only a result of the newest manifest. Under load, a manifest is
replaced before a slow query ends, so a large backup would never show these figures.

## Cost

With a slow query, the first command after a pause shows `/`.

## Tests

`test_slow_query_is_replaced_only_by_a_recent_result` in `tests/monitoring/test_backup.py`
