# `--deleted-since` restored a version from before an exclusion without saying so

**Found by** a model that read the code.

**Cause.** It takes each file from the last point with its data, which can be long before the deletion.

**Fix.** It names such files, also in `outdated_files`. The exit code stays 0, because the backup has nothing newer.

**Test.** `test_version_from_before_an_exclusion_is_named` in `tests/recovery/test_change_queries.py`.
