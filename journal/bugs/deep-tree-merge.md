# A deep tree crashed `--skip-existing`

**Found by** a model tester of the guards.

**Symptom.** One missing file below 600 directories ended every attempt with `RecursionError`.

**Cause.** The merge recursed, and so does `shutil.rmtree`, which also emptied a mirror's staging directory.

**Fix.** Both use a stack and the bounded `DirectoryCache`. The removal tries `rmdir` first, so it stops at a
mountpoint instead of emptying it.

**Cost.** A cache holds 256 descriptors instead of 512, because the merge has two.

**Test.** `test_deep_tree_is_merged_and_removed` in `tests/recovery/test_omissions.py`.
