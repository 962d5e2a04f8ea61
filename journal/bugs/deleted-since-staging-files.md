# `--deleted-since` restored its own staging files

**Found by** a model tester of the operator's commands, who restored into the source twice.

**Cause.** A point had the first run's staging directory, whose removal is a deletion like any other.

**Fix.** Paths with a component that has the form of a staging name are ignored. An ordinary `restore --path`
still copies them.

**Test.** `test_temporary_files_and_staging_are_not_restored` in `tests/recovery/test_change_queries.py`.
