# A mirror deleted the output of jobs for a damaged point

**Found by** a model tester of recovery.

**Symptom.** After a failback from the mirror, the pack with the jobs' output was lost, and then the primary. `promote
--mirror` deleted the mirror's intact file.

**Cause.** The first update after a failback replaces the files of jobs. Only lost runs kept a mirror from updating.

**Fix.** A mirror that jobs have used applies no point with recorded damage, and a promotion releases it as it is. That first
version missed a loss that nothing had found yet, so the update now also reads the files of its plan before it removes any.

**Regressions.** A model tester found that the refusal lasted until the next point even if the pack had returned, and that it moved
the mirror's hold off its base. The read is now repeated after a delay, and the hold moves only once it has passed.

**Cost.** The first update after a failback first reads every file that it touches in full, even for a new mode,
 which a promotion can wait for. A pack that is lost between
the two reads still takes the file with it.

**Test.** `test_output_of_jobs_is_not_replaced_by_a_damaged_copy` in `tests/recovery/test_second_promotion.py`.
