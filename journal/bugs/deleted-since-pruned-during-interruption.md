# A resumed `--deleted-since` silently restored older versions

**Found by** a model tester of `restore`.

**Symptom.** The command was killed, retention pruned the only point with version 2 of a file, and the repeated command
restored version 1 with exit code 0.

**Cause.** A running command pins all points, but only the point of its current part has a hold. A repeated command, or a new
leader, used whatever remained of the saved range.

**Fix.** The range is saved with its number of retained points. If fewer remain, the command names `.` and exits with 3. It
cannot name the files, because only the pruned points knew them.

**Later.** The command now [holds its whole range](hold-on-a-range-of-points.md), so this check matters only where it cannot.

**Cost.** Exit code 3 also if the pruned points had nothing that the command needed. A command of an older release cannot
continue a range that this one saved. The reverse works, without the check.

**Tests.** `test_pruning_during_an_interruption_is_reported` in `tests/recovery/test_deleted_history.py`.
