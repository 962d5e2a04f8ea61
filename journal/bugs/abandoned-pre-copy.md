# An abandoned pre-copy kept its snapshot

**Found by** a model tester of recovery, by reading.

**Cause.** Only a later pass destroyed it. Its consumer name hides it from the senders and from `deregister`.

**Fix.** `deregister` also destroys the snapshots of a failback. An expiry was rejected: no process of fidsync need run at a
fenced site, and the pause between two passes has no limit.

**Test.** `test_deregister_destroys_the_snapshot_of_an_abandoned_pre_copy` in `tests/recovery/test_failback.py`.
