# A full repository waited for the next rotation

Seen in the [many-machine runs](../measurements/many-machines.md), and reproduced by a model with a longer rotation.

## Symptom

Uploads failed for lack of space while pruned data waited for its runs to be rewritten, a projected 32 hours at the lab's size.

## Cause

The rate limit of the rotation also applied while nothing could be published.

## Fix

From a failed upload until the next publication, the leader reclaims pruned points without the limit, as `prune` does.

## Cost and limit

One more listing for each pass of the collector. Below a full disk, and on S3, which reports no lack of space, the
rotation keeps its rate: finding dead rows sooner means rewriting the tables more often.

## Tests

`test_receivers_free_a_full_repository_before_the_next_rotation` in `tests/repository/test_full_disk.py`
