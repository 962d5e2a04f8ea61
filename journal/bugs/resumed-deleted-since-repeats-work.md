# A resumed `--deleted-since` writes its staged files again

**Found by** a model tester of `restore`.

It is partly open. No result is wrong.

**Symptom.** Interrupted after 75 seconds, the restore of one mass deletion started again, instead of repeating 30 seconds.

**Cause.** The command restores from one point after another, newest first. All parts use one staging directory, and each
discarded the state that it found there.

**Attempt.** A part now resumes a state that has its own point and paths. The digest of a selection also tells a recursive one
from the others, so that a cancelled `--skip-existing` of the same paths is not resumed. This fixes a command that was
interrupted in its first part. It failed for later parts: the repeated first part still discards their state.

**Not tried.** Resuming the interrupted part first is wrong if the state is that of a cancelled command, because an older
version could then take a path before the newer one. A staging directory per part needs new rules for removing abandoned
ones and their holds, and for refusing another merge.

**Tests.** `test_repeated_command_keeps_its_staged_files` in `tests/recovery/test_deleted_history.py`.
The expected failure is `test_repeated_command_keeps_the_staged_files_of_any_point` in `tests/known_issues/test_deleted.py`.
