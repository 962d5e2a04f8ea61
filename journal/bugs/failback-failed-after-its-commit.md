# Output after a failed last pass was never copied

**Found by** a model tester of recovery.

**Symptom.** The writer died near the end of the last pass, which exited with 1. Jobs continued. Each repetition said that the
failback was complete and exited with 0, and the mirror then deleted the newer output.

**Cause.** The commit that resumes replication precedes the last calls to the writer, whose error hid it. The repetition
resumed the mirror without looking at the tree.

**Fix.** That error says that replication has resumed. The last pass saves the sum of the tree's change times before the
commit, and a repetition fails if the tree has another. It cannot copy the difference, because clients may use the source.

**Cost.** One scan of the tree in such a repetition.

**Test.** `test_last_pass_fails_after_replication_has_resumed` in `tests/recovery/test_failback.py`.
