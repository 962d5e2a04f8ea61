# A partial promotion was refused after a failback to an idle source

**Found by** a model tester of failback.

**Symptom.** After a failback, `sync` only refreshed the last point, and the next point was partial. `promote --mirror --partial` said that
no complete point had the output of the jobs.

**Cause.** A [refreshed point](mirror-after-a-manual-copy.md) counted only while it was the last.

**Fix.** The index records which point was the last at the failback, and that one keeps counting once it is refreshed. Comparing the
time of any complete point was rejected, because an older point has a later time if a clock was set back.

That alone gave no refusal, but no update either: a mirror that already had the refreshed point never applied it, and so still
counted as used by jobs. It is now updated once to that point.

**Test.** `test_refreshed_point_counts_after_a_later_partial_one` in `tests/recovery/test_second_promotion.py`.
