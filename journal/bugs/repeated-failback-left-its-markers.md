# A repeated last pass did not record the completion on the source

**Found by** a model developer, by reading.

**Symptom.** A last pass failed just after its commit, and its repetition succeeded. The repository was then
[rolled back into the failover](rollback-into-a-failover.md) before any publication. `failback` reverted the source in use, and refused
`--no-copy` as an unfinished copy.

**Cause.** Only the command that committed wrote the marker of the completion and removed that of the copy. A repetition could not,
because the commit removes the promotion's ID from the manifest.

**Fix.** A marker with that ID is set before the commit. Whichever command finds it after the commit turns it into the marker of the
completion, and removes the others. Setting the final marker before the commit was rejected, because a crash between the two would look
like a rollback.

**Cost.** Two writes to the source's state store. Such a repetition needs the writer.

**Test.** `test_repeated_last_pass_records_the_completion_on_the_source` in `tests/recovery/test_failback.py`.

A model tester of this fix found that `--no-copy` at the backup site then failed without naming the remedy. The error now names `--writer`.
