# A directory that was flagged in every window kept a resync from ending

**Found by** a model tester of the core.

**Symptom.** While every window exceeded the cap, `resync /` never descended into a busy directory, and each `sync` timed out.

**Cause.** A window replaces a directory's entries at most once. It did so for the flag, before the walk, which therefore
left that directory to the next window.

**Fix.** The walk lists such a directory again, only for its children.

**Cost.** A second listing of each flagged directory that a resync reaches.

**Test.** `test_resync_descends_into_a_directory_that_each_window_lists` in `tests/faults/test_walk_regressions.py`.
