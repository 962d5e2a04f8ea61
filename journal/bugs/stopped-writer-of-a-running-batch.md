# `--stopped-writer` removed the marker of a writer that was provably running

**Found by** a model tester of the fixes of failback.

**Symptom.** With `--stopped-writer HOST`, a failback completed although a paused writer on the same host was within a batch. Once resumed, that
writer could modify a source in use.

**Cause.** The option removed every marker of that host, without the test of its socket that a pass applies.

**Fix.** The command and the writer each refuse to remove a marker whose socket is bound on their host.

**Limit.** On any other host or in another container, the operator's confirmation is still the only evidence.

**Cost.** None.

**Tests.** `test_failback_continues_once_a_paused_writer_has_ended` and `test_writer_keeps_the_marker_of_a_running_batch_on_its_host` in
`tests/recovery/test_failback_writers.py`.
