# A rename out of an excluded path, while the base's entries were outdated

**Found by** a model tester of backfill.

**Symptom.** During the rebuild of a lost `entries` run, or a full comparison after a repository rollback, a directory
left an excluded path. Complete points lacked its data.

**Cause.** The window took the directory's old path from the base, which showed an earlier, included one. The rename
therefore seemed to change nothing.

**Fix.** An old path below any directory that a walk has yet to list counts as unknown, which starts a walk of the
renamed directory. After lost entries, the [audit](exclusion-removed-during-walk.md) runs.

**Options.** Distrusting every rename during a rebuild would be cheaper than an audit. It misses a directory that returns
to its former name in a window without records, because neither a record nor a listing shows that rename.

**Cost.** With patterns, one scan of the backup's `inodes` table after each loss of an `entries` run.

**Test.** `test_rename_out_of_an_excluded_path_whose_entry_is_lost` in `tests/faults/test_missing_data.py`, and
the one after it.
