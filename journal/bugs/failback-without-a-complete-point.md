# `failback --no-copy` needed a complete point

**Found by** a model tester of failback. With only partial points, the command failed and the source stayed fenced.

**Cause.** Its test for an empty source opened the newest complete point.

**Fix.** It uses the last partial point instead, and tests nothing if there is no point. There is no cost.

**Test.** `test_no_copy_needs_no_complete_point` in `tests/recovery/test_failback_former_primary.py`.
