# A failback that was refused for its locked index ended the running pass

**Found by** a model tester of failback.

**Symptom.** Two overlapping commands with the same index and `--writer` both failed.

**Cause.** The second opened its session, which fences the previous one, before it locked the index.

**Fix.** It locks the index first.

**Test.** `test_command_that_cannot_lock_the_index_does_not_end_a_pass` in `tests/recovery/test_failback_writers.py`.
