# `check --time-cut` collided with the coordinator's barrier

## Symptom

One run in ten failed with "barrier N arrived after N+1", and failed a cycle too.

## Fix

The simulator reports both kinds of collision as `BarrierConflictError`. The check and the coordinator
repeat their request after a random delay, for up to the maximum barrier timeout.

On Lustre, the agent of the MGS reports the conflict if it has an unexpired barrier of its own, and the refused process leaves the flushing of the queues to that barrier.
`tests/source/test_lustre_barrier_conflicts.py` checks that on a mock; it has not run on Lustre. The first barrier's end can still stop the flushing of the repeated one.

## Test

`test_cut_waits_for_the_barrier_of_another_process` in `tests/sender/test_cut.py`
