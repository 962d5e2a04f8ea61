# A deleted file stayed in the backup after the loss of its entry

**Found by** the simulation with directed faults, seed 82017.

**Symptom.** Complete points had inodes without a name, whose data was never freed.

**Cause.** A deletion without a record is found by the entry that a listing removes. The repository had lost that entry, and
the search for inodes without a link had run while it existed.

**Fix.** If entries are lost while records are too, that search starts again, over all inodes.

**Test.** `test_lost_entry_of_a_file_that_was_deleted_without_a_record_leaves_no_inode` in `tests/faults/test_isolation.py`.
