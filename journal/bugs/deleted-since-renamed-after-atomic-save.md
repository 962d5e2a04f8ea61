# `--deleted-since` restored the old name of a renamed file

**Found by** a model tester of `restore`.

**Symptom.** After an atomic save of `draft` and `mv draft final`, the obsolete version came back as `draft`.

**Cause.** A file counted as replaced only if its name was still taken in the last point.

**Fix.** A file whose name passed directly to another file is not restored, unless that file was deleted under the same
name. It is named with its point, and the exit code is 3.

**Why it is named.** The points are the same if the file was deleted by mistake, a job created it again before the next
point, and the user moved the new one away to make room for the restore. Ignoring it would silently omit the requested file.

**Cost.** That user needs a second command, and an atomic save that is followed by a rename gives exit code 3.

**Test.** `test_file_that_a_renamed_one_had_replaced_is_only_named` in `tests/recovery/test_deleted_history.py`.

**A regression of this fix,** found by a model tester of it. A file that was saved by `rename` and then deleted was named instead of restored,
if the points with the saved version were pruned but not yet compacted. Both removals then belong to one retained point, and only those of later points
counted as deletions of the name. The test is `test_file_whose_later_save_was_pruned_is_restored`.
