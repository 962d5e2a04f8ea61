# A resync of a priority path kept all points partial

**Found by** a model tester of the core.

**Symptom.** During `resync /home`, one directory left an excluded path. No point was complete until the resync had ended.

**Cause.** The walk preferred priority directories to missing ones, and compared its queued inodes without any preference.

**Fix.** Each round takes only missing inodes and directories while there are any. Priority orders the work within that set.

**Regression.** A model tester of this fix found that a rename in every window then starved the resync, and every `sync` hung:
the rounds for the missing subtree had used up the time of the background. Its clock now starts after them.

**Cost.** A background resync pauses while a subtree is missing.

**Tests.** `test_resync_advances_beside_a_rename_in_every_window` and
`test_resync_of_a_priority_path_does_not_delay_complete_points` in `tests/faults/test_walk_regressions.py`.
