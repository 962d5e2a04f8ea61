# An untouched mirror was refused as modified by jobs

**Found by** a model tester of recovery.

**Cause.** When one link of a file was renamed, the old name stayed in the staging directory. Its removal altered the
change time after the signature was recorded.

**Fix.** The staged link is removed before that.

**Limit.** A signature that an earlier release has recorded stays wrong until an update touches the file.

**Test.** `test_mirror_without_output_follows_the_backup_again` in `tests/recovery/test_second_promotion.py`.
