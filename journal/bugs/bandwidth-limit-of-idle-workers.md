# Each idle worker had the whole bandwidth limit of its sender

Found by a model's review of the worker processes and the membership.

## Symptom

A sender with 6 workers and a limit of 20 MB/s copied 100 files of 2 MB, three times in a row. The old and the new
version ran at the same time, on 5 cores each. The excess is the most by which any interval exceeded the limit.

| Version | Rate in MB/s | Excess in MB |
|---|---|---|
| Before the fix | 22.6, 26.4, 28.8 | 36, 53, 78 |
| After the fix | 19.3, 19.9, 20.4 | 16, 15, 14 |
| No workers | 18.7, 18.6, 18.5 | 7, 8, 8 |

## Cause

A worker's share was the limit divided among itself and the workers that had uploads. Between windows, none has any, so each
began with the whole limit and with the burst of the whole limit.

## Fix

An idle worker gets an Nth of the limit, and the workers with uploads divide the limit. For one heartbeat after idle
workers have joined busy ones, the shares can still add up to almost twice the limit.

## Test

`test_idle_workers_cannot_each_start_with_the_whole_bandwidth_limit` in `tests/sender/test_node.py`
