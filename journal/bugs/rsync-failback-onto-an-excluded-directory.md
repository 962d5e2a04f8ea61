# The runbook's rsync left out a file whose name an excluded directory had

**Found by** a model tester of failback.

**Symptom.** Jobs had created a file with the name of an excluded directory of the former primary. The third `rsync` failed, the block went on to
`failback --no-copy`, and the mirror then deleted the only copy.

**Cause.** `rsync` replaces a directory that has entries only with `--force`, and no step depended on the exit code of another.

**Fix.** `--force`, with which the directory's files are moved aside like all others. The failback runs only if each `rsync` has succeeded.

**Test.** `test_runbook_replaces_lost_stripes_and_keeps_excluded_data` in `tests/recovery/test_failback_rsync.py`. No test makes an `rsync` fail.
