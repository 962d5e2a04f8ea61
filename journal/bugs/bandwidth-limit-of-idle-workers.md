# Each idle worker had the whole bandwidth limit of its sender

Found by a model's review of the worker processes and the membership.

## Symptom

By the shares that they received, N workers could send at N times the limit at the start of each window, until their
next heartbeats. Each had also saved the burst of the whole limit. The excess was not measured on a link.

## Cause

A worker's share was the limit divided among itself and the workers that had uploads. Between windows, none has any.

## Fix

An idle worker gets an Nth of the limit, and the workers with uploads divide the limit. For one heartbeat after idle
workers have joined busy ones, the shares can still add up to almost twice the limit.

## Test

`test_idle_workers_cannot_each_start_with_the_whole_bandwidth_limit` in `tests/sender/test_node.py`
