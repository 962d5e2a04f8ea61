# A failback left an unreplicated directory below an excluded name

**Found by** the fault campaign's procedure `failback`, with seed 110010.

**Symptom.** A client had created a directory on the primary, and a job had renamed its parent to an excluded name. The
failback listed the directory as moved aside, but left it, empty, on the source.

**Cause.** A directory is removed only when the pass reaches its parent. By then its path was excluded, and excluded entries
stay.

**Fix.** The pass records its link in the index when it lists the change, as it does for the names that it writes.

**Test.** `test_unreplicated_directory_is_removed_from_one_that_a_job_has_excluded` in
`tests/recovery/test_failback_exclusions.py`.
