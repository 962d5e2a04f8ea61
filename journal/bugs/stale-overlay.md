# A second failover mounted the overlay of the first

**Found by** a model tester of failback, who followed the runbook twice.

**Symptom.** The writable mount lacked all that was replicated after the first failback.

**Cause.** An overlay recorded only its repository and point ID.

**Fix.** It also records the failback count and the point's cut time. In a later failover it is refused
unless its point is named, and after a rollback past that point always. It still mounts while no point after
the failback is complete, because it then has the only copy of the jobs' output.

**Cost.** An older overlay has no count, so it can need `--point` in any failover but the first.

**Test.** `test_overlay_of_an_earlier_failover_needs_its_point_id` in `tests/recovery/test_second_promotion.py`.
