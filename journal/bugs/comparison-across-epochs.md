# `verify --against-source` kept its position after a failback to a new source

**Found by** a model tester of the backup site, by reading.

**Cause.** The checkpoint has a FID as its position. A new source has other FIDs, so its lower ones were not compared.

**Fix.** The checkpoint names its epoch, and the comparison starts again in another.

**Cost.** A checkpoint without an epoch counts as one of epoch 1, so in a later epoch its comparison starts again.

**Test.** `test_comparison_of_another_epoch_starts_again` in `tests/recovery/test_against_source.py`.
