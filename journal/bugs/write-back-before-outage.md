# A write-back just before a storage server stopped

**Found by** a model tester of the window.

**Symptom.** A cut fell between a file's CLOSE and its data, and the storage server stopped before the next cut. That
point had the file as exact, with its old data.

**Cause.** The files that changed in the last 10 minutes were those with a new `inodes` row. The window of the CLOSE had
found no difference, and written none.

**Fix.** The resume position keeps the files that had a record of a write but no change on a storage server, in two sets
of 10 minutes each. They count as recently changed.

**Options.** Writing a row anyway would not help, because rows with an old change time are taken for those of a walk.
Keeping every written file would put millions of FIDs in each manifest.

**Cost.** Two more FID sets in the position.

**Test.** `test_write_back_that_follows_its_record_and_precedes_an_outage` in `tests/faults/test_window_regressions.py`.
