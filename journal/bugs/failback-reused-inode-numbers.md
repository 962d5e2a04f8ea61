# Failback took a new directory for a renamed one

**Found by** a model tester of failback. A job deleted a private directory on an ext4 mirror, and another user's new
directory got its inode number. The failback renamed the primary's directory, with its excluded files, and listed nothing.

**Cause.** A directory was identified by its inode number alone. Hashes confirm such a guess for a file, but nothing did
for a directory. The index of the passes had the same flaw for a directory that was replaced between two of them.

**Fix.** A directory with a new name keeps its base only if it was born before the mirror's last update, or has an entry
with an unchanged signature. The index records birth times, and detaches a key whose birth time has changed. Putting the
time in the key was rejected, because an index of an earlier release would have lost all its directories.

**Cost.** One `statx` per changed directory. An unconfirmed rename moves the excluded files aside.

**Limit.** Reuse between two passes stays undetected on a file system without birth times.

**Test.** `test_excluded_files_do_not_follow_a_reused_inode_number` in `tests/recovery/test_failback_former_primary.py`.
