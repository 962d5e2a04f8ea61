# A paused failback could modify a source in use

**Found by** a model that read the code.

**Symptom.** A command that was paused in its pass resumed after another had completed the failback, and overwrote a
client's file.

**Cause.** Only the lock on the index and the session of one writer excluded it. The marker of its attempt was checked
after the pass.

**Fix.** Each batch names that marker, and the writer refuses it if the marker is gone. The promotion is checked again
after the marker is set, and the marker before the epoch begins.

**Still open.** A writer that is itself paused within a batch finishes that batch. No file system offers a fence. A
lease with a kernel timer was rejected, because every pass after a crash would wait for it, and a stopped virtual
machine defeats it.

**Cost.** One read of the source's state store per batch.

**Test.** `test_paused_command_does_not_modify_a_source_in_use` in `tests/recovery/test_failback.py`.
`test_paused_writer_does_not_modify_a_source_in_use` in `tests/known_issues/test_failback.py` is an expected failure.
