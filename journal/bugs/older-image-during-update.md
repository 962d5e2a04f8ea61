# An interrupted mirror accepted an older image

**Found by** a model tester of an earlier fix.

**Symptom.** An interrupted mirror accepted an older image.

**Cause.** Only an idle mirror compared the change time.

**Fix.** Every mirror does. An image from after the last finished update still passed, so each checkpoint of an update
now also sets a counter in the staging directory, before the sync. Before that directory is removed, the index records
the root's change time again. Recording the change time at each checkpoint was rejected: another host with a slower
clock can lower it, and a valid mirror would then be refused.

**Still open.** Between updates only the change time shows an older image. If the root is modified while the clock is
behind the last update, the mirror is refused, and a failback treats it as an ordinary directory. The two cases have
equal evidence, short of [comparing the whole tree](mirror-root-behind-the-clock.md), which `mirror` now does.

**Cost.** One more commit and `fsync` per update.

**Test.** `tests/recovery/test_identity.py`.
