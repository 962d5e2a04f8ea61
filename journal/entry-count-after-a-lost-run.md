# The entry count stays wrong after a lost run

Found by a model tester of request histories. Open, and no fix was attempted, for lack of time.

## Symptom

After both copies of an `entries` run were lost and the tree was rebuilt, points reported 152 entries for 402, or 2,401 for 1,201. The low count raised a false
`mass_deletion`, and a later overwrite got no hold, because the detector skips points with under 300 entries. The high count made `failback` require `--allow-smaller`.

## Cause

Each publication adds its insertions and deletions to the count. Those of a rebuild repeat the lost run's, which the count already has. Nothing counts again.

## What a fix needs

The lost run's net number of entries is unknown, so the table must be counted again after the repair. That scan is too long for a commit. It needs a maintenance
step with a stored flag, and the rule for the whole tree must ignore the points until the correction.

## Test

The expected failure `test_entry_count_is_exact_after_a_lost_run` in `tests/known_issues/test_storage.py`
