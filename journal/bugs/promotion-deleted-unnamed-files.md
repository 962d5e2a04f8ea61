# A second promotion deleted the excluded files of jobs without naming them

**Found by** a model tester of failback.

**Symptom.** Jobs had written below an excluded path of a mirror, and a failback and a complete point had followed. `promote --mirror`
removed those files in silence, while `mirror` names them.

**Cause.** The promotion printed only the lost files of its update.

**Fix.** It also names the removed ones. The removal itself is documented: the failback had copied them, and no point has excluded paths.

**Test.** `test_promotion_names_the_files_of_jobs_that_it_deletes` in `tests/recovery/test_second_promotion.py`.
