# `--skip-existing` silently omitted what is below a symlink

**Found by** a model tester of the commands' reports.

**Symptom.** A listed file whose parent had become a symlink was not restored, with exit code 0.

**Cause.** The planner and the merge both took a name of another type for an existing directory's copy.

**Fix.** Both name the directory, and the planner also names each listed path below it.

**Cost.** The exit code is 3 wherever a file or symlink has replaced a selected directory.

**Test.** `test_listed_path_below_a_symlink_is_named` in `tests/recovery/test_omissions.py`.
