# A paused restore lost its path list

**Found by** a model tester of the commands' reports.

**Symptom.** After a pause of 11 s, `restore --files-from -` ended with "lists no path".

**Cause.** The supervisor started a new child, which read the exhausted standard input.

**Fix.** The supervisor owns a memory file, in which the first child saves the input before it has a deadline.

**Test.** `test_restarted_restore_reads_the_same_path_list` in `tests/test_watchdog.py`.
