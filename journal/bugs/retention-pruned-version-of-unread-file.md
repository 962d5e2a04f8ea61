# Retention pruned the only copy of a file on a failed server

Found by a model tester of restores.

## Symptom

One file became unreadable. Later in that hour another was written and confirmed by `sync --path`, and its storage server failed. After
`keep_all_seconds`, `restore --path` gave an empty directory with exit code 0.

## Cause

Of the points that precede a still-pending change, retention kept only the first of each hour. That one was exact for the path because it predated the file.

## Fix

For each file whose inode is pending, some kept point must lie between the file's last row and the start of its pending state. Otherwise the point before
that start is kept. Keeping every such point was rejected, because during an outage nearly each window makes another file pending.

## Cost and limit

One lookup of those inodes per pruning of partial points, and about one more point per outage. A file that is only deferred keeps the rule of one point per
hour, because the source can still send it. The kept point can have the file's row but not yet all its data, if that was deferred then.

## Test

`tests/repository/test_retention_of_unread_files.py`
