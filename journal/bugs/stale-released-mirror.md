# A second promotion released the tree of the first

**Found by** a model tester of failback.

**Symptom.** After a failback from a point, `mirror` refused its tree for good, and the next
`promote --mirror` applied nothing and exited with 0.

**Cause.** `is_released` did not say which promotion had set it.

**Fix.** The release records the failback count. After a later failback and a later complete point,
`end_outdated_release` compares the tree with the index. An unchanged tree follows the backup again, and a
changed one is refused. Resuming unconditionally was rejected: it deletes output that no failback copied.

**Cost.** One `lstat` for each entry, once. A changed attribute of a directory does not count as a change, and
[is reverted](job-chmod-in-a-resumed-mirror.md).

**Test.** `test_mirror_that_the_failback_did_not_name` in `tests/recovery/test_second_promotion.py`.
