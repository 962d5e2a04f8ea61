# `--deleted-since` silently omitted the files of a renamed directory

**Found by** a model tester of the operator's tools.

**Symptom.** After `mv /old /new` and `rm /new/result.nc`, with no retained point between them, `--path /new` restored nothing
and exited with 0.

**Cause.** The last point with the file has it outside `--path`, like a file that was deleted before the rename.

**Fix.** The points cannot tell these apart, so the command names the entry and that point, and exits with 3. `--path /old`
restores it.

**Test.** `test_file_that_was_deleted_beside_a_rename_is_named` in `tests/recovery/test_change_queries.py`.
