# A window renewed its budget before that had started

While inode tasks run, a chunk task waits until 24 MiB are queued. The renewal after a stall took that wait for a
spent budget, whenever the chunk tasks had kept up with the inode tasks. The window then had neither its renewal nor its
extension, and its budget ran during the metadata. Data that its last inode tasks reported could so go to a
backfill job, although the window had time for it.

## Fix

Only a budget that is running can be renewed.

## Test

`test_short_queue_beside_inode_tasks_keeps_the_extension` in `tests/sender/test_stream.py`
