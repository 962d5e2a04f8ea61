# Counters decreased when a worker restarted

Found by a model's review of the worker processes and the membership.

## Symptom

`fidsync_sent_bytes_total` and the summaries of a node fell by the share of the worker. Prometheus takes a decrease for
a reset, and then counts the totals of all other workers as new.

## Cause

A node added up the latest totals of its workers, and a new worker counts from zero.

## Fix

The main process keeps the last totals of a worker that has ended. Workers report their sent bytes as differences.

## Test

`test_counters_do_not_decrease_when_a_worker_restarts` in `tests/test_workers.py`
