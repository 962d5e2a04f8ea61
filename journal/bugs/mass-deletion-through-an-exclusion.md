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

A new pattern and the move of a directory needed [another fix](excluded-directory-got-no-hold.md).

## Tests

`test_loss_of_most_old_files_holds_the_last_clean_point[exclude_file]` and `test_exclusion_of_recent_files_holds_the_last_point_with_their_data` in
`tests/repository/test_mass_changes.py`
