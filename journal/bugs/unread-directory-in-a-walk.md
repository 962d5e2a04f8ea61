# A directory that a walk had yet to list was not read again after an error

**Found by** the simulation, with seed 98095 of `--directed --add resync_deep_directory toggle_unlistable_directories`.

**Symptom.** A complete point had outdated attributes for an inode whose read had failed during a walk.

**Cause.** The resume position has one set for unread inodes and for those that the walk has not reached. The next window
subtracted the latter to find what to read again, and so dropped an inode that was both.

**Fix.** An inode that is both is always in `unreadable_fids`, which is not subtracted.

**Test.** `test_unreadable_directory_that_the_walk_has_found_is_read_again` in `tests/faults/test_walk_regressions.py`.
