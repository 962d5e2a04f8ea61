# `check --time-cut` collided with the coordinator's barrier

## Symptom

One run in ten failed with "barrier N arrived after N+1", and failed a cycle too.

## Fix

The simulator reports both kinds of collision as `BarrierConflictError`. The check and the coordinator
repeat their request after a random delay, for up to the maximum barrier timeout.

On Lustre a collision still fails one of the two. A refused request there stops the flushing of the other
barrier's queues, so a retry needs a change that only real Lustre can test.

## Test

`test_cut_waits_for_the_barrier_of_another_process` in `tests/sender/test_cut.py`
