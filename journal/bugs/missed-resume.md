# A sender that missed `resume` stopped replication

**Found by** a model tester of histories. A peer could not reach the first shard during `resume`, and no window
was published for 60 s.

**Cause.** Its tasks failed as paused. The coordinator took that for its own pause, and chose the same peer again.

**Fix.** A paused sender whose last read of the controls failed reports itself as unreachable, so the pool avoids it.

**Cost.** None.

**Test.** `test_sender_that_may_have_missed_a_resume_counts_as_unreachable`.
