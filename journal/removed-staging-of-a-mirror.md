# A mirror is refused once the staging directory of an interrupted update is removed

**Found by** a model tester of recovery.

**Cause.** The count of checkpoints in that directory tells an older image from the current tree, and an absent count is 0.

**Rejected.** Accepting the tree if its root has a later change time would also accept an older image whose root was touched.
The update would then skip the work that its index records, and report a point that the tree does not equal.

**State.** Open. The error names this cause. `test_mirror_continues_an_interrupted_update` in
`tests/known_issues/test_restore.py` is an expected failure.
