# A rollback into a failover looked like a promotion

**Found by** a model tester of failback. The repository was restored from a copy made between `promote` and `failback`.
Status advised `failback`, which reverted the primary in use: deleted files returned, and newer ones were moved aside.

**Cause.** The coordinator and the alerts tested for a promotion before a rollback, and `failback` never read the
source's publication record.

**Fix.** All three use `describe_rollback` first. Point IDs alone were not enough, because clients use the source from
the end of the failback, and the senders may not publish for a long time. So the record has the number of failbacks, and
a failback leaves a marker on the source when it completes. `--no-copy` stays allowed, and is the way out.

**Limit.** A `--no-copy` without the primary site's key or a writer cannot set the marker. The source then learns of the
failback when a sender first reads the repository.

**Cost.** A failback from an older copy of the repository to the former primary needs `resync / --accept-rollback` first.

**Tests.** `test_repository_that_was_rolled_back_into_the_failover_is_refused` and
`test_repository_that_lacks_published_points_is_refused_until_that_is_accepted` in `tests/recovery/test_failback.py`, and
`test_promotion_is_distinguished_from_a_rollback` in `tests/monitoring/test_status.py`.
