# `restore` did not report damage to the scrub

**Found by** a model tester of the operator's tools.

**Cause.** Only receivers and `verify` wrote reports, so retention could prune the last intact version before the scrub
arrived.

**Fix.** The shared reader reports each damaged pack, and a restore each lost run.

**Test.** `test_restore_reports_a_damaged_pack_to_the_scrub` in `tests/recovery/test_verify.py`.
