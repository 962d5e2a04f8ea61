# A failback passed over a later partial point in silence

**Found by** a model tester of the operator's tools.

**Cause.** Without `--at` it did not use the point selector, which prints that warning.

**Fix.** It does.

**Test.** `test_later_partial_point_is_named` in `tests/recovery/test_failback.py`.
