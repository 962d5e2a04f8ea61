# A mirror took a reused point ID for its own point

**Found by** a model tester of the repository, after `deregister` hid a rollback from the senders.

**Symptom.** The mirror "equalled" a point while it had a deleted file and an old version of another.

**Cause.** It detected a rollback only by an ID above the last one, or among the abandoned ones. Once
the repository had reused the ID, it applied the changes since a point that it never had. A resumed
restore made the same mistake.

**Fix.** Saved state has the point's `first_cut_time_ns`, which `is_rolled_back` compares. If the point
with that ID has been pruned, nothing can be compared, so the update also copies each file whose change
time follows the mirror's cut.

**Rejected without a trial.** Refusing whenever a lower ID has a later cut time: a clock that is set back
causes that too.

**Limits.** An older index is protected from its next update on. The pruned case relies on the source's
clock not being behind the coordinator's by more than the time between the lost cut and a change.

**Tests.** The last three of `tests/recovery/test_identity.py`.
