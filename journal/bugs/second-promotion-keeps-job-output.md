# A second partial promotion deleted the output of jobs

**Found by** a model tester of failback, on a local cluster.

**Symptom.** Jobs wrote to a promoted mirror, a failback copied it, and the primary was lost again
while that output was pending. `promote --mirror --partial` deleted the new files from the mirror,
although no point had their data.

**Cause.** The failback clears `is_released` when the source has the tree, but the repository gets it
later. Nothing protected the tree in between, except that an ordinary update usually finds no newer
complete point. Reading showed two more routes, which tests confirmed: a second promotion restored
pending files that jobs had deleted, and a complete point that the first promotion had skipped was
applied over the output.

**Fix.** A release records the repository's last point ID. `has_unreplicated_output` is true until a
complete point has a higher one, and `Mirror` plans nothing while it is. `promote` then refuses
`--partial`, and otherwise releases the tree unchanged. An older index uses the ID of its own point.

**Rejected without a trial.** Applying the partial point while keeping the tree's file at each pending
path. If the primary renamed a pending file after the failback, its only copy is at a path that the
point lacks, and the index has no FID by which to find it.

**Cost.** In that interval, files that only the partial point has need `restore --partial`.

**Tests.** `tests/recovery/test_second_promotion.py`.
