# A directory that was flagged in every window kept a resync from ending

**Found by** a model tester of the core.

**Symptom.** While every window exceeded the cap, `resync /` never descended into a busy directory, and each `sync` timed out.

**Cause.** A window replaces a directory's entries at most once. It did so for the flag, before the walk, which therefore
left that directory to the next window.

**Fix.** The walk lists such a directory again, only for its children.

**Failed attempt.** The first version did so only for a resync. The same tester showed that a steady flow of flagged directories out
of an excluded path then kept every point partial.

**Cost.** A second listing of each flagged directory that a walk reaches.

**Test.** `test_resync_descends_into_a_directory_that_each_window_lists` and
`test_flagged_directory_that_leaves_an_excluded_path_is_copied_at_once` in `tests/faults/test_walk_regressions.py`.
