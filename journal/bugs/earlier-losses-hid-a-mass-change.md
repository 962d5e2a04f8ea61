# Earlier losses hid the overwrite of added files

Found by a model developer while testing [a longer life for the counters](slow-mass-change.md). Partly open.

## Symptom

400 of 1,000 old files were deleted, and 1,500 files with old modification times were added. 22 minutes later, 1,200 of those were overwritten in
batches of 100 or 300. There was no hold and no alert.

## Cause

The subtree's counter was still alive, and all its bases preceded the added files. Its burst point moves only for a window that has more changes than
all earlier ones together.

## Fix

An examination also compares the first point of the last 10 minutes, if that follows the counter's bases. It removes no base, so it hides no change.
Moving the burst point after a pause was rejected, because it discards a base that a change with a pause needs.

## Cost and limit

Up to four comparisons per examination instead of three, which was not measured. The fix fails if that point precedes the files too, or follows much of
the change. Only a comparison with every point would be exact, which [was too slow](../decisions/mass-changes.md).

## Tests

`test_earlier_losses_do_not_hide_an_overwrite_of_added_files` in `tests/repository/test_mass_changes.py`, and the expected failure
`test_overwrite_soon_after_losses_and_new_files_is_held` in `tests/known_issues/test_storage.py`
