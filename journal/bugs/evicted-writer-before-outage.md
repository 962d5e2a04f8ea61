# An evicted client's write just before a storage server stopped

**Found by** a model tester of client histories.

**Symptom.** A job opened an old file, wrote to it after the last cut, and was evicted. The storage server then stopped.
The next point had the file as exact, with its old data.

**Cause.** An eviction logs no CLOSE, and a cut kept only the open files that had already been written.

**Fix.** The other open files join the [sets of unseen writes](write-back-before-outage.md).

**Cost.** Each plan holds the FIDs of all open files. On Lustre, those include the files that are open for reading.

**Test.** `test_write_of_an_evicted_client_that_precedes_an_outage` in `tests/faults/test_window_regressions.py`.
