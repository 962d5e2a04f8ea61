# A complete point kept a renamed name whose inode a shard had lost

**Found by** the campaign's procedure `adoption`, with seed 130006.

**Symptom.** After a shard's rollback, a complete point had an entry without an inode, and no alert named it.

**Cause.** A client moved that name to another directory before the comparison had reached its inode. The window listed
the former parent, but applied the record to the new one. It also deleted the inode's row, so the comparison never came to it.

**Fix.** While a shard is compared, a window that finds a renamed inode absent lists all directories of its records.

**Options.** Checking such inodes in the next window would keep the comparison open for as long as each window has one, and
Lustre does not report every removal.

**Wrong guess.** The first test renamed within one directory, and passed without the fix.

**Test.** `tests/regressions/test_renamed_lost_inode.py`.
