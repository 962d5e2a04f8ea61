# Receivers, and senders with a Lustre source, kept a limit of 1024 descriptors

Found by a model's review of the worker processes and the membership.

## Symptom

Outside the systemd units, which set `LimitNOFILE`, they kept the usual soft limit. Workers multiply the number of
connections to a receiver by up to 8. No node was seen to reach the limit.

## Cause

Only the client of the simulator raised it.

## Fix

`fidsync sender` and `fidsync receiver` raise it before they start their workers.

## Test

`test_node_raises_its_descriptor_limit` in `tests/test_workers.py`
