# After a second failback, a mirror deleted the output of the first failover

**Found by** a model tester of recovery.

**Symptom.** A failback copied the mirror to a source that was lost before its first point. A second failback copied a point
to another source. `mirror` then deleted the only copy of the output.

**Cause.** Any later complete point counted as having the output.

**Fix.** The index records the failback that copied the tree. After any other, the update first compares the tree with the
index, as it does if no failback has named the mirror. The check is in the update, because a running mirror can outlast
the second promotion.

**Cost.** A mirror that did not run between two failovers is refused even if a point in between has its output. An index
that an earlier release has resumed lacks the record.

**Test.** `test_second_failback_that_did_not_copy_the_mirror` in `tests/recovery/test_second_promotion.py`.
