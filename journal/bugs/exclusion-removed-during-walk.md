# A path that left `paths.exclude` during initial sync

**Found by** a model tester of the window, and one of client histories.

**Symptom.** Complete points lacked the data of files below the path. After a `chmod`, `restore` wrote zeros for such a
file without a warning.

**Causes.**

1. A removed literal path was resolved in the backup, and dropped if it was absent. During a walk, files can have rows
   before their directory has a path.
2. Without patterns, a `chmod` or rename stored the file's `data_version` without a lookup, on the assumption that the
   backup had the data.

**Fix.**

1. While any inode is pending, the backup is scanned instead.
2. The shortcut is gone: each changed inode is looked up, unless all its data is sent.
3. This was one of four routes to the same state, so the rule is now enforced in one place. The
   [audit](../../docs/architecture.md#path-rules) scans for included files without data before a point can be complete.
   A stored position without its cursor counts as not audited, which repairs existing backups.

**Options.** The audit alone would leave the partial points of an initial sync wrong, so each route is fixed too. Keeping
the root pending from the start of the walk would make those right, but then no path would be exact for days. An audit
in every window would cost a scan of 2 billion rows.

**Cost.** A lookup for each renamed or otherwise changed inode, which configurations with patterns already paid for
files. With patterns, a walk of several windows ends one scan later, and no path is exact in the points of that scan.

**Why the campaign missed it.** Its trees are shallow, so the walk reaches every directory within a few windows.

**Tests.** In `tests/faults/test_missing_data.py`: `test_literal_pattern_that_is_removed_during_initial_sync`,
`test_change_of_attributes_copies_a_file_that_has_no_data` and `test_audit_finds_the_files_that_a_full_walk_has_missed`.
