# An interrupted mirror accepted an older image

**Found by** a model tester of an earlier fix.

**Symptom.** An interrupted mirror accepted an older image.

**Cause.** Only an idle mirror compared the change time.

**Fix.** Every mirror does. An image from after the last finished update still passes. No other fix was tried.

**Cost.** None.

**Test.** `tests/recovery/test_identity.py`.
