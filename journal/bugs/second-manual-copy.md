# A resumed mirror applied a point from before a manual copy

**Found by** a model tester of failback.

**Symptom.** A failback had resumed the mirror, and a late job then wrote to it. The operator copied that output by hand and ran
`failback --no-copy --mirror-index`. The primary was lost before its next point, and `promote --mirror` deleted the only copy.

**Cause.** The [cut of the copy](mirror-after-a-manual-copy.md) was recorded only for a mirror that was still released.

**Fix.** It is recorded for each mirror that has not been updated since its release, and a later call keeps the time of the copy.

**Cost.** After a repeated command, the mirror waits for one more cut.

**Test.** `test_point_from_before_a_manual_copy_does_not_replace_the_output` in `tests/recovery/test_second_promotion.py`.
