# `--deleted-since` omitted a file that was deleted during a full comparison

**Found by** a model tester of `restore`.

**Symptom.** After `resync / --accept-rollback`, a deleted file was not restored, although a complete point had it. Into
the live tree, the exit code was 0.

**Cause.** The search accepted a point in which the file's own rows were available. The restore from that point then
stopped at a pending directory above the file.

**Fix.** An entry below a pending directory, or below one without an inode, counts as pending, so the search continues
in earlier points. The file is named as possibly outdated. No other fix was tried.

**Cost.** For each point with deletions, one lookup per tree level and the inodes of the ancestors.

**Tests.** `test_file_below_a_pending_directory_is_restored` and `test_hard_link_below_a_pending_directory_is_restored`
in `tests/recovery/test_deleted_history.py`.
