# `--deleted-since` mixed the files of rotated directories

**Found by** a model tester of `restore`.

**Symptom.** After `mv current run1; mkdir current`, a new `current/out.nc` and `rm run1/*`, with the points in between
pruned, the old `out.nc` was omitted and the old `DONE` appeared in the new `current`. The exit code was 0.

**Cause.** An entry is restored at the path that it has in its last point, and that path led to another directory.

**Fix.** The FIDs of the entry's ancestors are compared with those at the same paths in the last point, or in a newer part
of the same restore, from its parent upward until one is equal. If one differs and is still selected under another path,
the entry is named with its point, and the exit code is 3. A directory that left `--path`, or was deleted too, still has
its files restored at their last selected paths.

**Not tried.** Restoring into the renamed directory. The plan, the comparison of permissions and the deferred flags all take
an entry's path from its point.

**Cost.** Such files need a second command. For each point with deletions, three more lookups per tree level.

**Tests.** `test_files_of_a_rotated_directory_are_named` in `tests/recovery/test_deleted_history.py`.
The model of `test_random_history_matches_the_model` expected the old behavior, and now predicts the named paths.
