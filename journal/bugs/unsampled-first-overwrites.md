# The first overwrites could precede the held point

Recorded by a model developer as a limit of [the previous fix](appends-during-mass-change.md).

## Symptom

One file was overwritten 12 windows before the rest. Among 100 appends, or in a large subtree, no held point had it.

## Cause

The search for the first loss compares 32 written files and 2,048 entries per level, and reads only 8 windows in full.

## Fix

The 10 minutes before the clean point are compared once more. Unless that comparison is exhaustive and finds no
loss, the point at their start is held too.

Reading all those windows was rejected: at 40,000 changes/s they have 24 million changes, and retention would wait.
Naming the earlier point as the clean one was rejected, because a restore from it loses 10 minutes of work.

## Cost and limit

One more sampled comparison for each detection, and usually one more of the 32 automatic holds in a large subtree.

## Tests

`test_first_overwrite_that_no_sample_has_follows_a_held_point` and
`test_old_isolated_loss_does_not_move_the_held_point` in `tests/repository/test_mass_changes.py`
