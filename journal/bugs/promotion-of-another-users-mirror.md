# `promote --mirror` refused a mirror only after it had fenced the primary

**Found by** a model tester of the fixes of restore.

**Cause.** The owner of the index and the identity of the tree were checked when the mirror was opened.

**Fix.** Both are checked before the fence. A lock directory that the check has created is removed again, because it
would exclude the owner.

**Test.** `test_mirror_of_another_user_is_refused_before_the_fence` in `tests/recovery/test_identity.py`.
