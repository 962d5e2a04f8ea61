# A failback overwrote a lost file that had the tree's size and time

**Found by** a model tester of recovery.

**Cause.** The backup's copy was read only if the size or the time differed, but a pass patches any file whose hashes differ.

**Fix.** Such a file is checked before its first write. If it is damaged, the pass is repeated and moves it aside. Checking
every hashed file beforehand was rejected: a pass from an ordinary directory would read the whole repository.

**Test.** `test_damaged_file_with_the_same_size_and_time_is_moved_aside` in `tests/recovery/test_failback_damage.py`.
