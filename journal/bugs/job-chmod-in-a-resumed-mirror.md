# A job's `chmod` of a directory survived in a mirror

**Found by** a model tester of recovery.

**Cause.** After a failback that did not name the mirror, the comparison ignores the attributes of directories, since they
are no output. No update rewrote them, so the tree differed from the point that it claimed to equal.

**Fix.** Directories without their signature are recorded like those with a rejected attribute, which the next update writes
again. Refusing the tree was rejected: any temporary file of a job would cause that.

**Cost.** One more `lstat` per directory, once.

**Test.** `test_mirror_without_output_follows_the_backup_again` in `tests/recovery/test_second_promotion.py`.
