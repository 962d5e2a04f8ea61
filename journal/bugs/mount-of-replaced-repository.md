# `mount --all` served the content of a former repository

**Found by** a model tester of the connectors.

**Symptom.** After a new repository was created at the same path, its first point showed the old one's files.

**Cause.** The caches were keyed by point ID, and the list of points by sequence number. Both repeat.

**Fix.** The keys include the cut time, and the repository's ID and clock, which also covers a rollback. A running
mirror now compares the repository's ID at each update too.

**Test.** `test_caches_separate_points_with_one_id` in `tests/recovery/test_mount_caches.py`.
