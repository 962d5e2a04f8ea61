# `--deleted-since` missed files that were moved before their deletion

**Found by** a model tester of the operator's commands.

**Symptom.** It restored nothing, with exit code 0, after a directory was moved and created again, after an
ancestor of `--path` was renamed, and after a move to an excluded trash directory.

**Cause.** It searched for earlier paths only where a deleted directory had left a free name, and took an
excluded name for the file's last version.

**Fix.** It searches at every point after which a directory or `--path` itself moved, or the path rules
changed. An excluded name ends no search. A path that the last point has is never restored.

**Wrong guess.** Two seeds of the model seemed enough, but the old code passed both. It fails 3 of the first 12, and
the new code none.

**Cost.** It also reads the tombstones of the deleted inodes.

**Tests.** `test_file_that_was_moved_before_its_deletion` and `test_random_history_matches_the_model` in
`tests/recovery/test_change_queries.py`.
