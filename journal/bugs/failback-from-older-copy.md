# A failback from a promoted older copy was refused for good

**Found by** a model tester of the [fix for a rollback into a failover](rollback-into-a-failover.md), which caused it.

**Symptom.** A copy from before an earlier failback was promoted. Even after `resync / --accept-rollback`, its mirror could
not be copied back.

**Cause.** The counts of failbacks cannot distinguish that promotion from an old one, and were compared before the acceptance.

**Fix.** The acceptance comes first. A first version still refused if the copy had the same last cut as the earlier failover,
because of the source's marker of that failback. An acceptance of a publication that follows the failback now overrides it.

**Test.** `test_repository_that_lacks_published_points_is_refused_until_that_is_accepted` in `tests/recovery/test_failback.py`.
