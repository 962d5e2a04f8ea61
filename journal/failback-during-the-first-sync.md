# A failback to a new source is refused before that has published

**Found by** a model tester of the backup site.

**Cause.** After a second promotion during the first sync of a new epoch, the tree's base is of the previous epoch, so
the source counts as foreign.

**Still open.** No fix was tried. The error now names the rsync procedure, which moves the source's own files aside.

**Test.** The expected failure in `tests/known_issues/test_failback.py`.
