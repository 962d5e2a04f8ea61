# A repeated mass change lost the hold that the release gave it

Found by a model that compared the limits with the released promises, and reproduced in a test.

## Symptom

The release held the clean points of the first 32 separate changes. After the fixes for [jobs that rewrite their
files](pausing-job-exhausted-automatic-holds.md), the fourth change of a subtree got no hold once 16 existed. A job whose changes continued
one of its parent directory took all 32, where the release gave it none.

## Cause

Continuations and [earlier points](automatic-hold-after-pause.md) were added to the same 32 holds, and the reserve for other subtrees was
taken from them too.

## Fix

The limit is 128, and each subtree gets 32 separate changes. Continuations stop at 16 holds in the same subtree, and at 64 in a nested one.
One threshold for both was rejected: a job would reach it, and the overwrite of its parent directory would then get no hold.

## Cost and limit

Unacknowledged holds can keep 128 points instead of 32, and the manifest up to 64 changes. A change can need three holds, or six with partial points,
so 32 changes of that kind can still reach the limit.

The limit itself stays open. Each change of a new directory can be the attack, so with N holds one of N + 1 such changes has none, whichever are kept.
Without a limit, such a job would keep every version of its output until the repository is full, which stops replication for all files.

## Tests

`test_first_32_separate_changes_are_held_beside_a_continuing_one` in `tests/repository/test_mass_changes.py`. The two tests of jobs there reduce the limit
to 4 and 12 instead of 2 and 6, for the new fractions. The limit has the expected failure `test_mass_change_at_the_limit_holds_its_clean_point`.
