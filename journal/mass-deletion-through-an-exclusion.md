# Files that passed through an excluded path got no hold

Found by a model tester of the operator's tools.

## Symptom

1,200 old files were moved to an excluded directory, and later deleted. Neither step gave a hold or an alert, and retention pruned every point
with their data.

## Cause

At the move the data version becomes null, which compared as unchanged. At the deletion the files had no data, so they were not counted.

## Fix

A file that loses its data version counts as deleted. For the rule for files of any age it also counts as a lost entry, although its name remains. No
attempt failed.

## Cost

Skipped files that lose the data of most of a subtree raise `mass_deletion` too. The hold keeps that data until it is released.

## Still open

A model tester of this fix showed that a new pattern, or the move of a directory, rewrites no row of the files, so nothing is counted. The detector
samples changed inodes, and finds the clean point from the IDs of their rows. It would need the paths of every renamed directory in two points,
and another search for the clean point. That was not attempted. The expected failure is in `tests/known_issues/test_storage.py`.

## Tests

`test_loss_of_most_old_files_holds_the_last_clean_point[exclude_file]` and `test_exclusion_of_recent_files_holds_the_last_point_with_their_data` in
`tests/repository/test_mass_changes.py`
