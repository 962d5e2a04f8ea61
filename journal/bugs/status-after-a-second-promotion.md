# A second promotion let a mirror with the output of jobs equal its old point again

**Found by** a model tester of failback.

**Symptom.** After a failback and a second `promote --mirror`, with no complete point between them, `mirror --status` printed "equals point N".

**Cause.** The [earlier fix](resumed-mirror-equalled-its-base.md) applied only while the mirror was not released.

**Fix.** A tree that a failback has copied equals no point until an update, whether or not it is released again.

**Limit.** During a first failover, `--status` still names the point from which the jobs started. That is the [known issue](status-of-a-modified-mirror.md)
of writes by other programs.

**Test.** `test_released_mirror_is_finished_and_then_refuses_updates` in `tests/recovery/test_hosts.py`.
