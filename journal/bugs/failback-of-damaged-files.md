# A failback deleted the only intact copy of a file that the backup had lost

**Found by** a model tester of the backup site.

**Cause.** A file counted as replicated if the point had its version, although a pack with its data was lost. The
restored tree lacked it, or had an older version.

**Fix.** Before a pass deletes such a file, or overwrites it with another size or time, it reads the backup's copy. A
damaged one is moved aside and listed. Consulting the recorded damage was rejected, because the scrub can take weeks to
find it.

**Cost.** The backup site reads the stored version of each file that jobs have changed or deleted.

**Test.** `test_file_that_the_backup_has_lost_is_moved_aside` in `tests/recovery/test_failback.py`.
