# A mirror applied a point from before its output was copied

**Found by** two model testers of the fixes of failback.

**Symptom.** A first failback had not copied all output. The operator copied the rest by hand and passed `--no-copy
--mirror-index`, or ran a second failback from the mirror. The mirror then applied a point from before that copy, and deleted
the output.

**Cause.** Every complete point after the first promotion counted as having the output.

**Failed attempt.** The first fix required a later point ID, and only after `--no-copy`. It missed the second failback, and
an idle source never publishes another ID, so the mirror stayed at its old point, also in the next promotion.

**Fix.** Each failback that resumes a mirror records the last published or planned cut. A complete point counts if it has a
later ID, or is the last point and was refreshed by a later cut.

**A cut without a plan.** Beside running senders, a cut can precede the copy and still be unknown to the repository. After
`--no-copy`, the cut must therefore also be later than that command. This compares the clocks of two hosts: one that is ahead at
the backup site delays the mirror, and one that is behind leaves that gap.

**Tests.** `test_point_from_before_a_manual_copy_does_not_replace_the_output` and
`test_mirror_follows_an_idle_source_after_a_manual_copy` in `tests/recovery/test_second_promotion.py`.
