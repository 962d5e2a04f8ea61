# `mirror --status` reported a point for a modified tree

**Found by** a model that listed the documented limits.

**Cause.** It read only the index.

**Fix.** It compares every entry with its signature, in read transactions of a second, so that a running mirror can
commit. A difference gives exit code 3, and leaves `INDEX.hosts/repair`, which makes the next update compare and repair the
tree. Comparing in every update was rejected, because a promotion would then scan the tree.

**Cost.** One `lstat` per entry. The comparison waits up to a minute for each update. The closing line of `mirror --once`
still comes from the index alone.

**Test.** `test_status_finds_a_modification_and_the_next_update_repairs_it` in `tests/recovery/test_mirror.py`.
