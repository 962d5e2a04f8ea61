# A pre-copy of an older point, and a last pass of the newest, delete an excluded file

**Found by** a model tester of failback.

**Symptom.** A replicated file was moved to an excluded name in a new directory. After `failback --point OLD --pre-copy` and a failback of the newest
point, it is neither at its path nor moved aside. Only the older point has it, and the failback does not hold that.

**Cause,** by reading. The first pass gives the inode its old name and removes the excluded one. It then has a row in the index, so the last pass deletes it as
the work of an earlier pass, although the new base has no data for it.

**Fix.** A row in the index does not make a file replaceable if the base has its inode and excludes it. No pass can have created such an inode. It is moved
aside. Distrusting all rows after a change of the point would have been simpler, but would send everything again when a mirror's point is pruned between passes.

**Cost.** Each batch looks up the files of earlier passes in the base.

**Test.** `test_excluded_file_survives_a_change_of_the_point` in `tests/recovery/test_failback_exclusions.py`
