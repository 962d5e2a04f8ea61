# A resumed `--skip-existing` left a new destination private

**Found by** a model tester of the operator's commands.

**Symptom.** The destination kept owner root and mode 700, with exit code 0.

**Cause.** Only the first run knew that it had created the directory.

**Fix.** It creates the directory with mode 1700, which needs no second system call, and the leader then
records that in the staging directory. The attributes are written before that record is removed.

**Limits.** A kill after the record's removal loses the destination's times. An existing empty directory of the
same user with mode 1700 counts as new.

**Test.** `test_merge_keeps_its_point_and_sets_the_root` in `tests/recovery/test_resumption.py`.
