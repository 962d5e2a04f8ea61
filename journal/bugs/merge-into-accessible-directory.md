# `--skip-existing` disclosed private files

**Found by** a model tester of the guards.

**Symptom.** Another user created the name of a deleted private directory, and could read the files that
root restored into it.

**Cause.** The merge entered any directory with the right name.

**Fix.** It compares the open directory with the staged one, and names the entries instead of adding them if
anyone would gain search permission. A check during planning was rejected, because the name can appear later.

**Cost.** A directory whose owner has widened its mode is refused too. The destination itself is not compared.

**Test.** `test_private_files_enter_no_directory_with_more_access` in `tests/recovery/test_omissions.py`.
