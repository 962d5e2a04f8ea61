# `mount --all` ignored a `chmod` whose run was lost

**Found by** a model tester of recovery.

**Cause.** The check used the last surviving version of each inode.

**Fix.** Access is denied if a lost row can be a later version of an inode on the path, of its name, or of the same path
in the newest point. A deleted inode is judged in the last point that has it, because no rebuild writes its rows again.

**Cost.** Users cannot open what a lost run affects, nor anything below such a directory, until the rows are rebuilt.
For a deleted inode that lasts. Root is not affected.

**Test.** `test_restriction_in_a_lost_run_protects_older_points` in `tests/recovery/test_revocation.py`.
