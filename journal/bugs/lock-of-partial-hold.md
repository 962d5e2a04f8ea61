# A lock omitted the partial hold

Found by a model tester of the repository.

## Symptom

After `hold audit --at TIME` and `hold audit --point N --lock-until DATE`, `release audit:partial` succeeded.

## Cause

The two holds had separate locks, which the command set in two commits, and it looked up the partial
hold only without `--point`. A crash between the commits, or a partial hold that was added after the
lock, had the same effect.

## Fix

`get_lock_end` gives `LABEL:partial` the later of its own lock and that of `LABEL`. Correcting only the
command's condition would have left the other two routes, and the holds that are already stored.
`release` removes both holds in one commit, so a refusal releases neither. The primary site cannot add a
partial hold under an existing lock, because nobody could release it.

## Cost

None.

## Tests

In `tests/repository/test_history_protection.py`: `test_lock_covers_the_partial_hold` and the two after it.
