# An overwrite in small batches gets no hold

A documented limit. Open.

## Symptom

1,000 old files are overwritten in five batches, 4,000 s apart. There is no hold and no alert.

## Cause

A subtree's counter expires at most an hour after its last change, and no single batch meets a rule.

## Failed attempts

Both were built, and both passed the test of this bug.

| Attempt | Result |
|---|---|
| Keep every counter for a day | One isolated loss makes the alert name a much older point, so `test_old_isolated_loss_does_not_move_the_held_point` fails. |
| Keep counters of at least 64 old files for a day | A fast overwrite of files that were added 5.5 hours after such losses got no hold, in 3 of 3 cases that were held before. The stale counter's bases lack those files. |

The second failure led to [a partial fix](earlier-losses-hid-a-mass-change.md) for counters that are alive. A longer life would extend what remains of that bug
from an hour to a day, and so trade a missed slow change for a missed fast one. Any lifetime misses a longer pause.

## Test

The expected failure `test_overwrite_in_small_batches_holds_the_clean_point` in `tests/known_issues/test_storage.py`
