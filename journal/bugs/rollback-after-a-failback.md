# A rollback into a failback's copy went unnoticed

**Symptom.** After a failback, and before the next cut, a server was restored from an image that followed the last published cut. It had that cut, so replication
continued without the copied output, and a mirror would then delete the last copy.

**Fix.** A failback that copies ends with one more snapshot, and its commit stores that snapshot's cursor in the manifest. Until the next publication, each cut asks the
source which servers lack it, and stops if there is one. `failback --no-copy` accepts the state.

| Option | Why not |
|---|---|
| Store the cursor in the source's state store | Its server can be the one that is rolled back. |
| Let `failback` wait for the first cut | That cut would not see the rollback either, and senders can be stopped. |
| Also advance each shard's count of cuts | The cursor already covers metadata servers, on both sources. |
| Refuse cuts while a storage server is down and unchecked | One failed server would stop all replication. |

**Cost.** One barrier per failback, and a second list of changes in the first cut.

**What remains.** A storage server that the first cut omits is not checked. It has not run on Lustre. There, the failback's cursor has the same generation as the first
published one, so its released bookmark looks lost if the repository then returns to the failback's commit (`tests/known_issues/test_failback_cursor.py`). Letting the published cursor
win a tie would miss a real rollback whenever the last cursor before the failback is released late.

**Test.** `tests/regressions/test_rollback_after_failback.py`.
