# A failback from a point resumed a mirror that it had not copied

**Found by** a model tester, by reading.

**Cause.** `failback --mirror-index` resumed the mirror even without `--from` or `--no-copy`, also after a finished
failback. The mirror's next update would then delete the output of jobs.

**Fix.** Without one of those options, `--mirror-index` is ignored with a warning. A mirror that jobs have not modified
still resumes by itself. With `--no-copy`, the operator states that the source has the output.

**Test.** `test_failback_from_a_point_resumes_no_mirror` in `tests/recovery/test_failback.py`.
