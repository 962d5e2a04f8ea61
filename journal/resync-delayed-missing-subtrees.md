# A resync of a priority path kept all points partial

**Found by** a model tester of the core.

**Symptom.** During `resync /home`, one directory left an excluded path. No point was complete until the resync had ended.

**Cause.** The walk preferred priority directories to missing ones, and compared its queued inodes without any preference.

**Fix.** Each round takes only missing inodes and directories while there are any. Priority orders the work within that set.

**Cost.** A background resync pauses while a subtree is missing.

**Test.** `test_resync_of_a_priority_path_does_not_delay_complete_points` in `tests/faults/test_background_resync.py`.
