# After a pre-copy, a failback still deleted a file that the backup had lost

**Found by** a model tester of recovery.

**Cause.** The check of the backup's copy skipped each inode with a row in the failback's index, as if a pass had written its
data. A pass also adds a row when it only renames a file or sets its attributes.

**Fix.** The check applies to every file of the base that a pass deletes or patches. A model tester of this fix showed that
it missed a recorded loss of a run, which leaves no rows to read, so it also consults the recorded damage.

**Cost.** A file that jobs change between passes has its stored version read in each of them.

**Test.** `test_lost_file_that_a_pre_copy_has_visited_is_moved_aside` in `tests/recovery/test_failback.py`.
