# A subtree that became included during a resync lacked data in complete points

**Found by** a model tester of the core.

**Symptom.** `resync /` had descended into an excluded directory, which a user then renamed out of the exclusion. The next
points were complete, but most of its files had no data until the resync reached them.

**Cause.** One window could list a directory for the resync, whose children do not keep points partial, and then reach it
from the moved subtree. The walk dropped it as already listed, so nothing below it counted as missing.

**Fix.** A directory that becomes missing after such a listing stays in the walk for the next window.

**Why the simulation missed it.** Its trees are a few levels deep, and its resyncs start at the root or in the idle subtree.
`--add resync_deep_directory` now adds the case.

**Test.** `test_subtree_that_the_resync_has_entered_is_pending_until_it_is_copied` in
`tests/faults/test_walk_regressions.py`.
