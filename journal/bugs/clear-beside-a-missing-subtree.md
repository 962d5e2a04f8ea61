# The record of a rename was cleared while its subtree was pending

**Found by** a model tester of the core.

**Symptom.** A large directory left an excluded path. Far below the cap, its record was cleared although the newest point had
99 of its 1,500 files. Nothing was lost, because the manifest kept the walk.

**Cause.** Unread inodes and pending ranges limited the clear, but a subtree that the walk had not reached did not.

**Fix.** It does now, outside a full walk, whose missing files have no records. Data that the walk leaves pending inherits
the limit.

**Cost.** The logs grow, up to the cap, while an included subtree is walked or a directory cannot be listed.

**Test.** `test_record_of_a_rename_is_kept_until_its_subtree_is_copied` in `tests/faults/test_walk_regressions.py`.
