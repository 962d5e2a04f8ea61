# A partial promotion removed unchanged files of a renamed directory

**Found by** a model tester of the sender.

**Cause.** After lost records, every file of a stopped storage server is pending as unread. The promotion searched for
an earlier version by path, and the new path existed in no exact point, so the mirror lost the files.

**Fix.** If the path has no version, a regular file without pending ranges is restored from the partial point's own
rows, provided that no row has changed since a retained point in which the file was not pending. The version by path
has priority, because a file that is renamed over another can have been incomplete in that point.

**Cost.** The mirror copies those files again, and the promotion scans the `chunks` changes since that point.

**Test.** `test_unread_files_keep_their_version_after_a_rename` in `tests/recovery/test_partial_points.py`.
