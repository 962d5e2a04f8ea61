# A rename out of an excluded path, beside a shard restart during initial sync

**Found by** a model tester of the window, and one of client histories.

**Symptom.** Complete points lacked the data of files two levels below the renamed directory.

**Cause.** A window without records treats each changed directory as renamed, but exempted those that the walk had just
found, because the walk lists them anyway. That walk does not descend into a subdirectory that already has a row, and
a record had made it list one while its files were excluded.

**Fix.** With patterns, found directories count as renamed too. Having no path in the base, they are walked to every
depth. The [audit](exclusion-removed-during-walk.md) covers the same case for complete points.

**Cost.** Such a window can list again the directories below a found one.

**Test.** `test_unrecorded_rename_of_a_directory_that_initial_sync_has_not_found` in `tests/faults/test_missing_data.py`.
An earlier test had the file directly in the renamed directory, where the listing reaches it.
