# The automatic hold followed the start of an overwrite

Found by a model tester of the operator's tools.

## Symptom

An overwrite of 1,500 files paused for two windows after its first 150. The held point already lacked
those 150 originals, and retention pruned every point that had them.

## Cause

The search for the clean point made three guesses: changes before a gap were unrelated, a file's last
change was the harmful one, and no loss preceded a window without one.

## Fix

The clean point precedes the first change of every affected file. If the subtree is sampled, it is no
later than the comparison's base. A second comparison covers the 10 minutes before that base, where the
counters' sample of 1 in 16 can miss a small first batch. The 8 preceding windows are all read.

Holding only that earlier point was rejected: if the first losses were legitimate, the work between the
two points would expire. So the point that the old search selects is held too. The former test of
"isolated changes" required that only the later point be held, and was replaced.

## Cost

For each detection, one more sampled comparison and up to 8 more windows are read. A change with a pause
uses two of the 32 automatic holds, or four if both points are partial.

## Tests

In `tests/repository/test_mass_changes.py`:
`test_change_with_a_pause_holds_the_points_before_its_start_and_its_burst` and the one after it.
