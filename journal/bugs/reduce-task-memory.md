# A reduce task's memory grew with the backlog

Suspected by a model that listed the known bugs, and measured in one process.

## Symptom

A task that read 100,000 weights needed 0.55 MiB more for each run of the window. A catch-up has a run for each log segment.

| Runs | Peak growth before | After |
|---|---|---|
| 16 | 35 MiB | 46 MiB |
| 128 | 95 MiB | 42 MiB |
| 512 | 308 MiB | 43 MiB |
| 2,048 | 1,152 MiB | 51 MiB |

These are single runs. Each input had one row group, whose keys spanned the task's range.

## Cause

The task kept a slice of each run, and a slice retains the buffers of its whole row group.

## Fix

It copies each slice. The copy goes through Arrow's format without binary views, because copied views still share the buffer of all names.

## Cost and limit

One copy of the weights. [The other structures](limits-of-the-backup-site.md#receiver-memory) are bounded or small.

## Test

`test_task_retains_only_the_rows_of_its_range` in `tests/repository/test_reduce.py`
