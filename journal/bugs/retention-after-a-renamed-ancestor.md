# Retention pruned a replaced version after the rename of an ancestor

**Found by** a model that read the code, and then wrote the test.

**Symptom.** A pending file replaced the confirmed `run/job/checkpoint`, and then `run` was renamed. No point kept a replicated checkpoint.

**Cause.** Retention followed a pending file's present path and its FID. That path had no history, and that FID no replicated version.

**Fix.** Each directory entry of a pending file counts as a third path. That takes one more lookup in `entries` per link.

**Rejected.** Filling the gaps in a path's history with its present parent: a gap also means that an ancestor was unlistable, and there is none if two directories were exchanged.

**Limit.** If the pending successor itself is renamed, the former name counts as deleted.

**Wrong guess.** The model test first required the last *exact* version of a path, and 10 of 90 seeds failed after the fix. In each, a later version had been replicated
at that path below an unlistable directory, which `restore --partial` reads. The test now counts that as superseded, and 90 seeds pass.

**Tests.** `tests/repository/test_retention_of_pending_paths.py`, and `test_retention_model.py`, which has hard links, exchanged and unlistable directories,
range holds, and compaction between prunings.
