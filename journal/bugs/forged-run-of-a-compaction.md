# The primary site could remove a compaction's run

**Found by** a model reader of the shared compaction IDs.

**Symptom.** A forged `Publish` named the output of a compaction as its own run, with a wrong checksum. The scrub recorded that key as lost, and removed
the real run too. Both earlier points were then damaged.

**Cause.** A plan may publish any key under its ID. Since one manifest admits a plan and any number of claims, compactions write under that ID too.

**Fix.** The key of a compaction's run has `merged.` before the table's name, and no window or job can publish such a key.

**Options.** A manifest of its own for the claims would delay publications again. Refusing keys that the catalog has would miss a compaction that commits later.

**Test.** `test_window_cannot_publish_the_output_of_a_compaction_with_its_id` in `tests/repository/test_commit_requests.py`.
