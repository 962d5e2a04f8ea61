# A lost manifest counted as confirmed

**Found by** a model reader of the reserved plan IDs. Commit 8e32891 has both cases.

**Symptom.** `GetManifest` returned a position that no manifest had, or only one. The coordinator clears the logs up to that reply.

**Cause.** The confirmation took any newest manifest with another sequence number for a successor, also an older one, which remains if the
manifest is lost after it was read. And a manifest whose predecessor was lost was compared with itself.

**Fix.** Unless the confirmation writes the successor itself, it reads the manifest again, and fails if that is absent or replaced. A manifest with a position and no
readable predecessor gets a successor.

**Options.** The first fix still accepted any higher sequence number. Seed 92003 of `simulation.run --leader` paused the leader while the manifest was lost and three
others followed, and replication stopped with "the repository was rolled back".

**Tests.** `test_manifest_that_is_lost_during_its_confirmation_is_not_confirmed` and
`test_manifest_without_a_predecessor_is_confirmed_by_a_successor` in `tests/repository/test_commit_requests.py`.
