# A stopped worker kept the other processes of its dead node alive

Found by a model's review of the worker processes and the membership.

## Symptom

With one worker stopped, SIGTERM or SIGKILL of a receiver's main process left the older workers and the maintenance
process running. The default `KillMode` of systemd hides this.

## Cause

A child waits for the end of a pipe that its parent holds. Each later fork inherits that pipe, so the children ended in
sequence, from the youngest.

## Fix

Supervised processes set `PR_SET_PDEATHSIG` to SIGKILL, which also ends a stopped one.

## Test

`test_stopped_worker_keeps_no_process_alive` in `tests/test_workers.py`
