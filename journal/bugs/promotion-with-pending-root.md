# A partial promotion during an audit omitted confirmed files

**Found by** a model tester of an earlier fix.

**Symptom.** A partial promotion during an audit omitted confirmed files.

**Cause.** A pending root selected the last complete point.

**Fix.** The epoch's newest point whose root is not pending is applied. No other fix was tried.

**Cost.** One lookup per skipped point.

**Test.** `tests/recovery/test_partial_points.py`.
