# A failback advised removing the last intact copy of a file

**Found by** a model tester of failback.

**Symptom.** A pack was lost, and nothing had recorded that. The failback from a mirror to a new source failed with "replace or
remove it in the tree", although the mirror had the only intact copy.

**Cause.** Unchanged files are read from the repository, and the remedy was written for a writable mount, which has no copy of them.

**Fix.** For a mirror, the error says to keep the file, and names `verify --repair`. Once the loss is recorded, a pass reads every file
from the mirror. As for a lost run, the pass does not decide that itself, because the repository may only be unmounted.

**Test.** `test_intact_copy_in_a_mirror_replaces_a_lost_pack` in `tests/recovery/test_failback_damage.py`.
