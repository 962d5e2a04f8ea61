# A failback accepted an outdated mirror or an emptied writable mount

**Found by** a model tester of failback.

**Symptom.** A source of 302 entries was left with one, without `--allow-smaller`.

**Cause.** A mirror was compared with its own point instead of the last. A writable mount was not checked, because its scan
sees only the upper layer.

**Fix.** The count is compared with the newest complete point, unless the tree's own is later. That of a writable mount is the point's,
plus the names of the upper layer, minus the names and subtrees that they hide. Walking the mount was rejected, because each pass would
then cost the whole tree.

**Cost.** A second scan of the upper layer, and a listing of the deleted subtrees. With `paths.exclude`, a mount that has 100 entries
fewer than the point also costs a walk of the point.

**Tests.** `tests/recovery/test_failback_smaller_tree.py`.
