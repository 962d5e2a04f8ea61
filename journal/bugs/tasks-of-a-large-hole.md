# A truncated sparse file delayed complete points for minutes

**Found by** a model tester of recorded histories.

**Cause.** The hole that a truncation leaves was divided among tasks by its length, although the backup had almost no rows in
it.

**Failed attempt.** A task takes at least a 64th of the largest hole. The limit had assumed tasks of 128 MiB, and those of a
job on an idle link have 1 MiB. That passed its unit test, but the tester's script was not rerun. It still failed: 100 files
of 100 TiB made 6,400 tasks, and an unrelated file waited behind them.

**Fix.** For a hole of at least 16 GiB, the inode task asks a receiver where the base has no data, and drops those parts. The
script then took 1 s instead of over 90. A pending or damaged file, and one of over 16,384 chunks, keeps its whole hole.

**Cost.** One request for each inode task with such a hole.

**Tests.** `tests/regressions/test_sparse_truncation.py`, and `test_truncated_sparse_file_needs_few_tasks_of_any_size` in
`tests/sender/test_spans.py`.
