# A mirror was refused once the staging directory of an interrupted update was removed

**Found by** a model tester of recovery.

**Cause.** The count of checkpoints in that directory tells an older image from the current tree, and an absent count is 0.

**Rejected.** Accepting the tree if its root has a later change time would also accept an older image whose root was touched.
The update would then skip the work that its index records, and report a point that the tree does not equal.

**Fix.** Each checkpoint also writes the count to an extended attribute of the root, which the end of the update removes.
Entries that were in the staging directory are reported as lost, and the next update copies them.

**Limit.** The refusal remains on a file system without `user.` attributes.

**Test.** `test_update_continues_without_its_staging_directory` in `tests/recovery/test_identity.py`.
