# An absent path below a listed directory was not named

**Found by** a model tester of the operator's commands, with a list as `find` writes it.

**Symptom.** `restore --files-from` exited with 0, although the point lacked a listed file.

**Cause.** The planner dropped every path below a selected directory, or below `/`, because the walk covers it.

**Fix.** It still looks those paths up, without adding them. That costs one query for each level.

**Test.** `test_absent_path_below_a_listed_directory_is_named` in `tests/recovery/test_omissions.py`.
