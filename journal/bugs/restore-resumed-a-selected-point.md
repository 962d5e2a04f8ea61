# `restore` of the newest point continued a cancelled restore of an older one

**Found by** a model tester of the operator's tools.

**Symptom.** After a cancelled `restore --skip-existing --point OLD`, the command without `--point` added old versions and
deleted files, omitted newer ones, and exited with 0. The same held for `--at`, and for an empty destination.

**Cause.** A command that selected no point resumed any saved state.

**Fix.** The state records whether its command had `--point` or `--partial`; a tester of the fix found the second. A command with other options resumes it only if they select
that point now. The refusal of a merge names the staging directory that can be deleted.

**Test.** `test_restore_of_the_newest_point_does_not_resume_a_selected_one` in `tests/recovery/test_restore.py`.
