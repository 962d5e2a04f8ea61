# Retiring a rolled-back server resumed publication

**Found by** a model tester of the clients and of server changes.

**Symptom.** A server was restored from an empty copy, and publication stopped. After its retirement, complete points
resumed without a hold or a comparison, and differed from the source.

**Cause.** Each cut derived the rollback anew from the configured servers.

**Fix.** The state store keeps the names of the servers that lack the last published cut. Cuts are refused until a failback
accepts that. If one of them is retired, its share is unknown, so a full comparison follows.

**Failed attempt.** The first version never forgot a name, so putting the newer disk back no longer helped, and a copying
failback ignored the names. A model tester of this fix found both. A name now counts only while its server is retired or down.

**Still open.** If no sender attempts a cut between the rollback and the retirement, nothing detects the rollback.

**Cost.** One more read of the state store in each cut.

**Test.** `tests/regressions/test_retired_rollback.py`.
