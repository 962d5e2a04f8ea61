# A lost manifest counted as confirmed

**Found by** a model reader of the reserved plan IDs. Commit 8e32891 has both cases.

**Symptom.** `GetManifest` returned a position that no manifest had, or only one. The coordinator clears the logs up to that reply.

**Cause.** The confirmation took any newest manifest with another sequence number for a successor, also an older one, which remains if the
manifest is lost after it was read. And a manifest whose predecessor was lost was compared with itself.

**Fix.** The confirmation fails if the chain ends before the manifest, or at another one with its number. A manifest with a position and no
readable predecessor gets a successor.

**Limit.** Manifests do not name their predecessors. A loss and two further commits, all between one read and the next listing, remain undetected.

**Tests.** `test_manifest_that_is_lost_during_its_confirmation_is_not_confirmed` and
`test_manifest_without_a_predecessor_is_confirmed_by_a_successor` in `tests/repository/test_commit_requests.py`.
