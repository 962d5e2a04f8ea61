# A folded write was ignored after a shard restart

**Found by** a model tester of the window.

**Symptom.** The backlog cap replaced the records of an append with a flag. A shard then restarted, and the file's
storage server stopped. The next point had the file as exact, with its old data.

**Cause.** A window without records started at the cleared index, so it read no flag. Only the stopped server could have
listed the write.

**Fix.** After a mere restart, the window starts at the base's index. If records are missing after all, its scan fails,
and the next plan skips them as before.

**Still open.** If the records are lost, as after `deregister`, nothing names the write.

**Cost.** Such a window reads the flags.

**Test.** `test_folded_write_and_a_shard_restart_during_an_outage_of_a_storage_server` in
`tests/faults/test_window_regressions.py`.
