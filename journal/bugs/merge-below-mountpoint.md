# A merge disclosed files below a mountpoint

**Found by** a model tester of an earlier fix.

**Symptom.** A merge disclosed files below a mountpoint.

**Cause.** The root of a nested merge was exempt.

**Fix.** It and its ancestors are compared. No other fix was tried.

**Cost.** One lookup per ancestor.

**Test.** `tests/recovery/test_merge.py`.
