# A partial promotion could add no version to an immutable directory

**Found by** a model tester of recovery, by reading.

**Cause.** The update, and each restore of a version, set the flags before the remaining versions were added.

**Fix.** The root and the parents of the versions are unlocked first. They get their times and flags from the point at the
end, so a repetition after a crash restores them too.

**Test.** `test_partial_promotion_adds_versions_to_immutable_directories` in `tests/recovery/test_properties.py`.
