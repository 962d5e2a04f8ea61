# The comparison of a rolled-back shard walked the subtrees of others

**Found by** a model tester of the core.

**Symptom.** If a window ended with inodes left to compare and no directory left to list, each of them was walked
recursively, on any shard. Points stayed partial meanwhile.

**Cause.** A walk without a directory stack and without subtrees was taken for one of format 1, whose inodes are all roots of
subtrees.

**Fix.** Format 1 has no missing inodes either, so a walk that has some is not converted.

**Test.** `test_walk_of_a_comparison_is_not_taken_for_format_1` in `tests/faults/test_walk_regressions.py`.
