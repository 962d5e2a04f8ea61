# A paused `promote` fenced the primary again after a failback

**Found by** a model tester of the backup site, by reading.

**Cause.** The commit that fences did not depend on the manifest that the command had read, and the supervisor repeats
the whole command after a lost lease.

**Fix.** The commit requires the failback count from the start of the command. A restarted command never fences,
because it takes its lease only after the fence.

**Tests.** `test_restarted_promotion_does_not_fence_again` and `test_delayed_confirmation_does_not_fence_again` in
`tests/recovery/test_second_promotion.py`.
