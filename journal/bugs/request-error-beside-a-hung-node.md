# A call waited for a hung node although a healthy one had refused it

Found by a model's review of the worker processes and the membership.

## Symptom

While the storage of a node hung, a call that it held could last until its deadline of 600 s. That happened if the
correct answer was an error, such as a missing object or a stale plan.

## Cause

The pool sent a duplicate to a healthy node, but discarded every error of a duplicate and sent another.

## Fix

If the first node is omitted or slow, an error that would end a failover also ends the call. The errors of a duplicate
that was sent only because the call is late are still discarded.

## Test

`test_request_error_of_a_healthy_server_ends_the_call_to_a_hung_one` in `tests/rpc/test_hung_servers.py`
