# `--deleted-since` did not name the version before a pending atomic save

**Found by** a model tester of `restore`.

**Symptom.** A file was saved by `rename`, stayed pending because its storage server crashed, and was deleted. The
previous version was restored without a warning.

**Cause.** Outdated files were recognized by FID, which such a save changes. The last step, which reports the pending
file, found its name taken.

**Fix.** They are also recognized by path, unless a newer version was restored there. The exit code stays 0, as after a
save in place. No other fix was tried.

**Test.** `test_version_before_an_atomic_save_without_data_is_named` in `tests/recovery/test_deleted_history.py`.
