# A job with pauses took all automatic holds

Suspected by a model tester of [the earlier fix](job-exhausted-automatic-holds.md), by reading, and reproduced in a test.

## Symptom

A job rewrote its files repeatedly, with an idle point in between. A later overwrite of another directory got no hold.

## Cause

Only a change whose clean point is within an earlier change counted as a repetition.

## Fix

So does one that follows three unacknowledged changes of its subtree. Above half of the limit, it is merged into the last of them.

| Option | Why not |
|---|---|
| Any second change of a subtree | One forgotten hold would leave that subtree unprotected once others have 16. |
| A quota for each owner | Ransomware that runs as the job's user would get no hold in that user's other directories. |
| Replacing a hold at the limit | Further changes could then displace a clean point. |

## Cost and limit

From 16 holds on, an attack on the job's own subtree gets none. A job that uses a new directory each time, or meets the rule for the
whole tree, cannot be told from separate attacks, and still reaches the limit.

## Tests

`test_job_that_pauses_between_rewrites_leaves_holds_for_other_changes` in `tests/repository/test_mass_changes.py`. The limit has an
expected failure in `tests/known_issues/test_storage.py`.
