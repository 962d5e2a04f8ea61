# An old point looked new after a rollback

**Found by** a model tester of connectors. After a rollback of the repository, a 92 s old point was reported as
16 s old.

**Cause.** The age tracker bounds each unseen cut by the previous publication, which assumes that cuts advance.

**Fix.** An older cut discards those bounds.

**Cost.** The next two ages depend on the wall clocks, as after a restart.

**Test.** `test_old_point_is_stale_after_a_repository_rollback`.
