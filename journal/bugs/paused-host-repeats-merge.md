# A paused host repeated a finished `--skip-existing`

**Found by** a model tester of the operator's commands.

**Symptom.** The host resumed after the others had finished, restored from a newer point, and brought back
files that users had since deleted.

**Cause.** Any directory is a valid destination for that command, so its restarted process began a new restore.

**Fix.** Each host marks the command as running in the staging directory before it takes a lease, and the mark is
removed on success. A restarted process that finds no mark reports that the others have finished.

**Limit.** A host that rejoins between the leader's result and that removal still repeats the restore.

**Test.** `test_paused_host_repeats_no_finished_merge` in `tests/recovery/test_resumption.py`.
