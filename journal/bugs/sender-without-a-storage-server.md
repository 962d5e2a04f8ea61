# One sender that could not reach a storage server prevented complete points

**Found by** a model tester of windows.

**Cause.** Its tasks reported the files of that server as unavailable, as they must if the server is down. As the
coordinator, it omitted the server from every cut.

**Rejected.** If such a sender simply failed its tasks, a real outage would leave them all to the coordinator, for the whole
of a backfill job.

**Fix.** A sender that lacks a storage server asks its peers. If one of them lacks only a proper subset, the sender refuses
tasks, fails probes and yields the lease, and `status` names it. Two results in a row are needed, because a peer can be the
first to notice a return. The windows until then are partial.

**Correction.** A model tester of this fix showed that a slow disk looked like isolation: only the coordinator waits for a
disk, so its peers reached the server. A peer now probes the disk of each server that the caller lacks.

**Test.** `tests/regressions/test_isolated_sender.py`.
