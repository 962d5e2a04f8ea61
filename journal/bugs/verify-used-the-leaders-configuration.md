# A joining host of `verify` read the leader's configuration path

**Found by** a run on separate machines.

**Symptom.** `verify --against-source -c PATH` failed on each joining host with `cannot read configuration` if its `PATH` differed from the leader's.

**Cause.** `SnapshotHandle`, which is part of each task, had the path.

**Fix.** The handle has only the snapshot's name. Workers inherit their host's path through the environment, like that of the key file.
The repository's URL still travels in tasks, so it must be the same on all hosts.

**Tests.** `tests/recovery/test_verify_on_hosts.py`.
