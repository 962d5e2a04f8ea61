# A paused copy blocked all later ones

Found by a model tester of the fixes of `copy`, by reading.

## Symptom

One pass was paused while another finished. Every later pass then refused the destination for having its own commits.

## Cause

Each pass overwrote `copy.json` with what it had read earlier, and so restored the digests of an older manifest.

## Fix

The marker has numbered versions, written with create-if-absent. A pass that has been overtaken fails at its next
write. The digests of unfinished passes stay until one finishes, because an overtaken pass can still commit.
Reading the marker again before each write was rejected: a pause can fall between the two.

A model tester of this fix showed that a pass also added a version when it started. If each pass started before the previous
one ended, none committed. A pass now writes only to claim an empty location, and reads the marker again before its commit.

## Cost and limit

One listing and one deletion for each write. An earlier release refuses a destination that this one has updated.

## Tests

`test_paused_copy_does_not_block_later_updates` in `tests/repository/test_transfer.py`
