# One host without its repository made a restore omit intact files

**Found by** a model tester of the operator's commands.

**Symptom.** A shared restore ended with 30 of 240 files "damaged in the backup", although `verify` found no damage.

**Cause.** The directory store reported every object below an empty mountpoint as missing.

**Fix.** None in the restore. The store now raises an error there, so the task fails and is repeated.

**Test.** `test_unmounted_repository_fails_a_task_and_omits_no_file` in `tests/recovery/test_resumption.py`.
