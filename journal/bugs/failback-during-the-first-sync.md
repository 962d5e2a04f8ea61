# A failback to the primary of a later epoch was refused

**Found by** a model tester of the backup site, and for a mirror by a model developer.

**Symptom.** After a second promotion, `failback` called the former primary foreign if that had not completed a point, or if the
mirror had stayed in the previous epoch.

**Cause.** A source that is not empty was accepted only if it had the FIDs of the tree's point.

**Fix.** The former primary is always accepted. If it has a complete point, a mirror of an earlier epoch is compared with that, like
[one whose point was pruned](failback-from-a-pruned-base.md). Otherwise no file of the source is replaceable, so all are moved aside.
Each directory then claims the one at its path, because excluded entries must stay where they are.

**Rejected.** Keeping the files whose hashes equal the tree's. The index records a claim before the hashes are compared, so after a
crash the file would count as the failback's own, and be overwritten.

**Cost.** Without a complete point, the whole tree is sent, and the source needs space for both copies.

**Tests.** `test_mirror_of_an_earlier_epoch_is_copied_to_the_primary` and `test_second_failback_to_a_new_source_without_a_point` in
`tests/recovery/test_failback_other_base.py`.
