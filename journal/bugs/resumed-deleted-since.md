# A resumed `--deleted-since` restored nothing

**Found by** a model tester of the operator's commands.

**Symptom.** Repeated later, `--deleted-since '30s ago'` restored 0 of 600 files and exited with 0.

**Cause.** Each run evaluated the time again.

**Fix.** The first run saves its first and last point ID in the staging directory, under the digest of the
command. If either is pruned meanwhile, the range grows to the next retained point.

**Limit.** A resumed run can [write the staged files of its unfinished point again](resumed-deleted-since-repeats-work.md).

**Test.** `test_deleted_since_keeps_its_time` in `tests/recovery/test_resumption.py`.
