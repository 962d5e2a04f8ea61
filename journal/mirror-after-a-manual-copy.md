# A mirror deleted output that was copied by hand, before any point had it

**Found by** a model tester of the fixes of failback.

**Symptom.** After a failback that did not copy all output, the operator copied the rest and passed `--no-copy
--mirror-index`. The mirror then applied a point from before that copy.

**Cause.** Every complete point after the promotion counted as having the output.

**Fix.** If the failback was already complete, only a point after the last one and the open plan counts.

**Cost.** On an idle source the mirror waits for the next change.

**Test.** `test_point_from_before_a_manual_copy_does_not_replace_the_output` in `tests/recovery/test_second_promotion.py`.
