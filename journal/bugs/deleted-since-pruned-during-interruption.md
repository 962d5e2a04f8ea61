# A resumed `--deleted-since` silently restored older versions

**Found by** a model tester of `restore`. It is partly open.

**Symptom.** The command was killed, retention pruned the only point with version 2 of a file, and the repeated command
restored version 1 with exit code 0.

**Cause.** A running command pins all points, but only the point of its current part has a hold. A repeated command, or a new
leader, used whatever remained of the saved range.

**Fix.** The range is saved with its number of retained points. If fewer remain, the command names `.` and exits with 3. It
cannot name the files, because only the pruned points knew them.

**Open.** The pruned version is still not restored. A hold is one label of the manifest for one point, and a range can have
thousands of points. A hold on a range needs a change of the manifest and of retention. Neither was tried.

**Cost.** Exit code 3 also if the pruned points had nothing that the command needed. A command of an older release cannot
continue a range that this one saved. The reverse works, without the check.

**Tests.** `test_pruning_during_an_interruption_is_reported` in `tests/recovery/test_deleted_history.py`, and the expected
failure `test_repeated_command_keeps_all_its_points` in `tests/known_issues/test_deleted.py`.
