# No command repaired wrong data with a right version

**Found by** a model's [review of the release](../measurements/release-review.md), and documented as a limit.

**Symptom.** `verify --against-source` named a file, and `resync` left it as it was. The
[stale tail hash](stale-tail-hash.md) and the [missing lookup](exclusion-removed-during-walk.md) both produce such files.

**Cause.** `resync` trusts data versions, so that it need not read the data of a subtree.

**Fix.** A resync request that names a file compares its data by hash, as the rebuild after a lost pack does.
`verify --against-source --repair` makes that request for each inode with a problem, and waits for the next point. It
still exits with 3, because the point that it compared stays wrong.

**Options.** Hashing every file of a resync would make `resync /` read 4 PB, with partial points meanwhile.

**Failed attempt.** The first version treated every requested FID as damaged. A model tester of this fix showed that a file
which HSM has released then lost its only copy. Only files that the source can read are compared now.

**Tests.** `tests/regressions/test_missing_data_upgrade.py`, on a cluster that commit 0f40599 wrote and damaged, and
`test_resync_keeps_the_data_of_a_released_file` in `tests/sender/test_skipped_files.py`.
