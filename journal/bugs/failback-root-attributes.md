# Failback reverted the attributes of the root without listing them

**Found by** a model tester of failback. An unreplicated extended attribute of `/` was removed, and no list had it.

**Cause.** The list was derived from the links to the changed inodes, and the root has none.

**Fix.** The first pass compares the root with its base like any other directory. It reads nothing more.

**Test.** `test_attributes_of_the_root_are_listed` in `tests/recovery/test_failback_former_primary.py`.
