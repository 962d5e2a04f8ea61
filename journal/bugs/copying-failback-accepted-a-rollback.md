# A failback that copied also accepted a later rollback of a server

**Found by** a model tester of failback.

**Symptom.** After `failback --from MIRROR`, and before the first window, a storage server returned from a copy that preceded the last published
cut. Replication continued without an alert, and the restarted mirror truncated the only copy of the jobs' output.

**Cause.** Every failback to the former primary set `accepts_rollback`, because that field also enabled the refusal of a cut from before the failback.

**Fix.** Only `--no-copy` sets it. A plan with another count of failbacks than the manifest is now always refused, so no new field is needed. Senders of
the releases that state no count cannot connect.

**Limit.** A server that returns to a state between the last published cut and the failback is not detected, like any loss of unreplicated writes.

**Cost.** None. A manifest that an earlier release has committed keeps its acceptance until the next publication.

**Test.** `test_failback_that_copies_accepts_no_later_rollback` in `tests/regressions/test_source_rollback.py`.

**A regression of this fix,** found by a model tester of it. A pass tested for a rollback only if the tree's point was of the current epoch. With an earlier one, the
failback succeeded and every cut was refused. Each pass to the former primary now tests it: `test_failback_of_an_earlier_epoch_refuses_a_rolled_back_server`.
