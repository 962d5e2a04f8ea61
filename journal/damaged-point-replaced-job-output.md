# A mirror deleted the output of jobs for a damaged point

**Found by** a model tester of recovery.

**Symptom.** After a failback from the mirror, the pack with the jobs' output was lost, and then the primary.
`promote --mirror` deleted the mirror's intact file.

**Cause.** The first update after a failback replaces the files of jobs. Only lost runs kept a mirror from updating.

**Fix.** A mirror that jobs have used applies no point with any recorded damage. A promotion releases it as it is.

**Limit.** A loss that nothing has found yet is found by that update, after it has removed the file. Reading all new data
beforehand would double the time of the update, which a promotion waits for.

**Test.** `test_output_of_jobs_is_not_replaced_by_a_damaged_copy` in `tests/recovery/test_second_promotion.py`.
`tests/known_issues/test_mirror.py` has an expected failure for the limit.
