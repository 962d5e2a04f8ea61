# A brief unmount was recorded as a loss

Found by a model tester of the repository.

## Symptom

The repository's path was absent for 2 ms while the scrub read a batch. Ten intact runs were recorded
as lost and then collected, and a point with a locked hold restored none of its files.

## Cause

The directory store turned every `ENOENT` into "object missing", and an absent directory into an empty
listing. `record_losses` trusted the keys that it was given. The same two guesses affected pages, FID
sets, packs and the listing of pins.

## Fix

- After `ENOENT`, the store opens the root, checks that it has a manifest directory, and repeats the
  lookup relative to that descriptor. Listings, deletions and `mkdir` always use the descriptor.
- `record_losses` reads each run and page again inside its commit. That also covers an S3 server that
  answers 404 while its disk is absent.
- A longer absence of only some objects is still recorded as a loss. While a retained point is affected,
  the collector keeps the runs, pages and, for `chunks`, packs of the writers up to the lost object's.
  Keeping only the named object would not preserve the runs of a page or the packs of a run.

## Rejected

| Option | Objection |
|---|---|
| Test whether the root exists after `ENOENT` | It can be back by then, and an empty mount point exists. |
| Compare the root's device and inode numbers | They can change in a remount or a restore from a snapshot. |
| Put a run back once it is recorded as lost | The record lacks the run's descriptor, and compaction may have dropped the tombstones that hide its rows. |

## Cost

About three more system calls for each listing, deletion and directory level of a write, and about ten
for a read of a missing object. A successful read costs the same. After a real loss, garbage up to the
repository's size at that time stays until the affected points are pruned.

## Test

`tests/repository/test_storage_outage.py`
