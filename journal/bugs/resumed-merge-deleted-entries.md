# A resumed merge silently omitted deleted directories

**Found by** a model tester of an earlier fix.

**Symptom.** A resumed merge silently omitted deleted directories.

**Cause.** The merge had moved them out of the staged tree.

**Fix.** A second pass from the same point. No other fix was tried.

**Cost.** One more listing per resumption.

**Test.** `tests/recovery/test_merge.py`.
