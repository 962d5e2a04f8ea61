# Retiring a rolled-back server resumed publication

**Found by** a model tester of the clients and of server changes.

**Symptom.** A server was restored from an empty copy, and publication stopped. After its retirement, complete points
resumed without a hold or a comparison, and differed from the source.

**Cause.** Each cut derived the rollback anew from the configured servers.

**Fix.** The state store keeps the names of the servers that lack the last published cut. Cuts are refused until a failback
accepts that. If one of them is retired, its share is unknown, so a full comparison follows.

**Failed attempt.** The first version never forgot a name, so putting the newer disk back no longer helped, and a copying
failback ignored the names. A model tester of this fix found both. A name now counts only while its server is retired or down.

**Without a cut between the rollback and the retirement,** nothing can detect the rollback. So each retirement now holds the newest complete point, which has what the server
had lost (`test_point_before_an_unchecked_retirement_is_held`). That test also showed that later points keep the lost stripes, where the simulator reads zeros.
Comparing the retired server's share by hash would fix that, but was not built: points would be partial for that comparison after every planned retirement. Requiring a cut
before it proves nothing, because the last cut always precedes the rollback.

**An undone deletion** is still open. The restored metadata server has no trace of it, and a ZFS stream names a freed object by its number, not by its FID. The simulator
could list destroyed objects, but would then offer what Lustre does not. The backup keeps the data that the source has lost.

**Cost.** One more read of the state store in each cut.

**Test.** `tests/regressions/test_retired_rollback.py`.
