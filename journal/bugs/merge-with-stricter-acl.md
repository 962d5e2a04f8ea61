# A merge refused a stricter ACL

**Found by** a model tester of an earlier fix.

**Symptom.** A merge refused a stricter ACL.

**Cause.** Any other ACL counted as wider.

**Fix.** POSIX ACLs are compared by entry. No other fix was tried.

**Cost.** None.

**Test.** `tests/recovery/test_merge.py`.
