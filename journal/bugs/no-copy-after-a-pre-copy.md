# The rsync procedure could not end after a pre-copy

**Found by** a model tester of failback.

**Symptom.** After a pre-copy or an interrupted pass, `--no-copy` was always refused, although the runbook said otherwise. Only another
pass could end the fence, and it moved aside what rsync had written.

**Cause.** Only a completed failback removed the marker of the copy.

**Fix.** `--abandon-copy` confirms that the copy was completed by other means. It supersedes the running passes, and fails while one of
their batches is unfinished. The refusal stays the default, because `--no-copy` has no tree to compare, and would let a mirror delete
what the pre-copy lacks.

**Test.** `test_no_copy_after_a_pre_copy_needs_a_confirmation` in `tests/recovery/test_failback.py`.
