# An accepted rollback let a failback revert a primary in use

**Found by** a model tester of the operator's tools.

**Cause.** The marker of a completed failback named the promotion by its number and last cut. A copy from before the
promotion repeats both, so an accepted rollback had to override the marker, and then also did for a copy from during the
failover.

**Fix.** `promote` stores a random ID in the manifest, and the marker names that. No acceptance overrides it. A
promotion by an earlier release keeps the old rule.

**Cost.** Earlier releases refuse a manifest with that field, from the promotion until the failback.

**Test.** `test_repository_that_lacks_published_points_is_refused_until_that_is_accepted` in
`tests/recovery/test_failback.py`.
