# The comparison after a rollback skipped a retired storage server

**Found by** a model tester of the core under load.

**Symptom.** A storage server lost its stripes, and was retired before or during the comparison of its share. Complete points
kept data that the source no longer had.

**Cause.** The simulator's adapter assigned the stripes of a retired server to their substitutes, so the share was empty. A
retirement before the acceptance caused a full walk instead, which trusts data versions, and a lost stripe does not change
one.

**Fix.** The adapter reports the share that a retired server had, and the comparison by hash also runs for a server that was
retired first.

**No fix.** If a server is rolled back and retired with no cut between, nothing can ask it. The state equals that of an
ordinary retirement, and only a comparison of the whole share would tell them apart. Likewise, if the restore of a metadata
server undoes a deletion, the record is gone and the storage server no longer knows the FID of the destroyed objects. The
backup keeps the data in both cases, and `verify --against-source` shows the difference.

**Failed attempt.** A prototype treated each newly retired storage server as rolled back. Receivers refused its plan, because
no failback had accepted a rollback, so points stopped after an ordinary retirement. Without that check they resumed, but the
expected failure remained: only a failback adds the hold. A hold at every retirement would keep all migrated data for good, and on
Lustre finding the share reads the layout of every file, against the promise that a retirement causes no walk.

**Test.** `test_lost_stripes_of_a_retired_server_are_compared` in `tests/regressions/test_retired_rollback.py`.
`tests/known_issues/test_servers.py` has the other two cases.
