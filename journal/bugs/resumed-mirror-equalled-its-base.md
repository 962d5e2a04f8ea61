# A mirror with the output of jobs claimed to equal its old point

**Found by** a model tester of failback, by reading.

**Symptom.** After a failback, and before a point had the jobs' output, `mirror --once` and `--status` printed "equals point N" and
exited with 0.

**Cause.** The status ignored that jobs had used the tree since that point.

**Fix.** Such a mirror is between that point and the next, with exit code 3. While it is released, `--status` still names the
point from which the jobs started.

**Test.** `test_released_mirror_is_finished_and_then_refuses_updates` in `tests/recovery/test_hosts.py`.
