# `fidsync exclude` could not work on Lustre

**Found by** a model tester that read the adapter against Lustre's source.

**Symptom.** It refused every readable file as a directory, and reported a file with a lost object as absent. Given that
file's FID, it made every window fail.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The command resolves `PATH/.` to detect a directory, and the agent normalized that away. | The agent looks up the final `.`. |
| Resolving a path and reading links called `fstat`, which fails for a lost object. | [`statx` without the size](lustre-listing-needs-an-ost.md) |
| The placeholder inode lacked the three columns that only Lustre returns. | The missing columns are null. |

**Tests.** `test_exclude_accepts_a_regular_file`, `test_file_of_fidsync_exclude_gets_a_placeholder_beside_optional_columns`,
and on Lustre `test_file_with_a_lost_object_can_be_excluded`.
