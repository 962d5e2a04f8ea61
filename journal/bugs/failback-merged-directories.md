# An excluded directory followed a job's rename

**Found by** a model tester of failback. A job created an excluded directory that the primary also had, and renamed it
after a pre-copy. The last pass moved the primary's directory too, out of its private parent.

**Cause.** The pre-copy merged the two, and recorded the primary's directory under the key of the job's.

**Fix.** A merged directory gets a key of its own, so each pass finds it only by its name.
It costs one lookup in the base per merged directory.

**Test.** `test_excluded_directory_does_not_follow_the_one_that_jobs_created` in `tests/recovery/test_failback_former_primary.py`.
