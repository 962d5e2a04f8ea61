# `deregister` hid a rollback of the repository

**Found by** a model tester of the repository. After `deregister` and `resume`, senders accepted an outdated copy and
reused point IDs, so a mirror of a lost point counted as current.

**Cause.** `deregister` deleted the publication record, to let the consumer move to another repository. That record is
also the only evidence of a rollback.

**Fix.** `deregister` archives the record under the repository's ID, and the coordinator restores it when it meets that
repository again. A flag in the record would have been less code, but a detour through a second repository would have
overwritten it.

**Failed attempt.** The coordinator first only read the archive. With two archived records, `resync --accept-rollback`
could then not know which rollback it was accepting.

**Cost.** One small object on the source for each abandoned repository. A record that an earlier release deleted is gone.

**Test.** `test_deregister_allows_another_repository_but_no_rollback` in `tests/sender/test_repository_rollback.py`.
