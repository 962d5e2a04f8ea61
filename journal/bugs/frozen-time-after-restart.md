# A new coordinator ignores what its predecessor has frozen

Found by a model tester of the core. Open.

## Symptom

With barriers of 0.5 s and a restart of the sender every 15 s, the source was frozen for 5.3% of the time, against a
limit of 1%. This was one run.

## Cause

The durations of past barriers and the budget exist only in the coordinator's memory. Its successor cuts at once, and
again before it has two durations.

## Why it is open

No fix was attempted. The due time could be kept in the source's state store. That adds a write to each cut, depends on the
clocks of two hosts, and delays the first point after a failover, on Lustre by minutes. No data and no answer is affected.

## Tests

`test_next_cut_respects_the_frozen_fraction` in `tests/known_issues/test_cut.py` is an expected failure.
