# A cancelled `--deleted-since` kept its points for good

**Found by** a model tester of recovery.

**Cause.** To let a paused merge continue, a finished one no longer deleted the state of others. So the same command, given
after a later deletion, used the range of the cancelled one and omitted the file. A merge with a missing `--point` also left
its marker.

**Fix.** A finished merge renames the ranges of the others. Only a command that the watchdog restarts takes its range back.

**Test.** `test_finished_merge_supersedes_the_range_of_a_cancelled_one` in `tests/recovery/test_resumption.py`.
