# `status` did not report a stopped worker

Found by a model's review of the worker processes and the membership.

## Symptom

A node lost the capacity of a stopped or deadlocked worker indefinitely, and its status had no error. Before workers,
such a process was an unreachable node.

## Cause

Only the exit of a worker was an error. A silent one merely left the list of members.

## Fix

A worker that has been silent for 4 s is an error of its node. It is not killed, because it may only be busy.

Every error of the coordinator raised `replication_stopped`, so this one did too, although points continued. So did the exit of a worker. Both now raise `node_error`.
The status recognizes them by a prefix, as it does an unrestorable point, because a new field would have needed the same strings in two lists for older commands.

## Tests

`test_status_reports_a_stopped_worker_while_replication_continues` in `tests/test_workers.py`, and `test_state_and_alerts` in `tests/monitoring/test_status.py`
