# The rsync failback replaced excluded files with empty ones

**Found by** a model that listed the documented limits.

**Cause.** A restored tree has an empty file with mode 000 for each `fidsync exclude`, and rsync copied it.

**Fix.** The runbook's block moves each such original back. A filter was rejected, because it would also skip a file
that jobs have written since. An ordinary file that jobs have both emptied and given mode 000 keeps its older data.

**Test.** `test_runbook_replaces_lost_stripes_and_keeps_excluded_data` in `tests/recovery/test_failback_rsync.py`.
