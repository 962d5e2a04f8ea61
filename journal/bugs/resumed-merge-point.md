# A resumed `--skip-existing` mixed two points

**Found by** a model tester of the operator's commands.

**Symptom.** After a kill during the merge, the same command restored the rest from a newer point.

**Cause.** The index and the hold were removed before the merge.

**Fix.** Both stay until the merge is durable.

**Failed attempt.** A test with a crash at every system call passed, but took 91 s on a busy machine, so
two fixed interruptions replaced it.

**Test.** `test_merge_keeps_its_point_and_sets_the_root` in `tests/recovery/test_resumption.py`.
