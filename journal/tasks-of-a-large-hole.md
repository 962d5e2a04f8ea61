# A truncated sparse file delayed complete points for minutes

**Found by** a model tester of recorded histories.

**Cause.** The limit of 64 tasks per hole assumed tasks of 128 MiB. On an idle link, the tasks of a backfill job have 1 MiB.

**Fix.** A task takes at least a 64th of the largest hole.

**Test.** `test_truncated_sparse_file_needs_few_tasks_of_any_size` in `tests/sender/test_spans.py`.
