# A snapshot without any OST hung the client's agent

**Found by** a new contract test on Lustre, which omitted every OST from a snapshot.

**Symptom.** The client's `mount` had not returned after 7 minutes. It holds the agent's lock, so no snapshot could be
destroyed or mounted there. A cut after a power failure, with the MDTs up before any OST, would have done the same.

**Cause.** The snapshot's MDT answered the client's connection with `EAGAIN` while it reached no OST, and the omitted OSTs of
a snapshot are never mounted.

**Fix.** No cut is taken while every OST is down. A snapshot that omits all of them for another reason, such as failed
streams, is not mounted, and its plan is discarded.

**Cost.** No partial point has the names and attributes that change while every OST is down.

**Tests.** `test_no_cut_is_taken_without_any_ost` and `test_snapshot_that_omits_every_ost_is_not_mounted`.
