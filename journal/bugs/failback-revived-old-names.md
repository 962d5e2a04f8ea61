# A failback brought back names that a lost run had removed

**Found by** a model tester of recovery.

**Cause.** An entry that a lost row may have replaced is omitted as damaged. The pass kept it as it keeps a pending file, by
linking its inode there, although the source had renamed that inode.

**Fix.** Such an entry is kept only if the source has it.

**Cost.** The source's file under the lost name is moved aside, and the tree's is copied in full.

**Test.** `test_name_that_a_lost_run_removed_does_not_return` in `tests/recovery/test_failback_damage.py`.
