# A repeated last pass took an unchanged writable mount for changed

**Found by** the campaign's procedure `failback`, with seed 135022.

**Symptom.** The command was killed after its commit, the new source published a point, and the repetition advised copying
changes that did not exist.

**Cause.** The fix for [a tree of an earlier epoch](failback-from-a-pruned-base.md) made it scan the whole mount, whereas the saved
signature was of the upper layer. The pruning of the mount's point had the same effect before.

**Fix.** The saved signature says which of the two it describes.

**Test.** `tests/recovery/test_failback_repetition.py`.
