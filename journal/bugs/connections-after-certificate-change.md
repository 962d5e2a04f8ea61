# A replaced certificate stayed usable

A documented limit. A model found the session tickets while fixing it.

## Symptom

A peer kept its open connection after its authority was removed.

## Cause

Only a handshake checks a certificate. Servers also issued session tickets, with which a handshake skips that check.

## Fix

Once its files have changed, a server refuses each request on an older connection, and the client repeats it on a new one.
A client discards idle connections of its former files. No tickets are issued. Checking the old certificate against
the new authorities was rejected, because Python 3.11 does not expose the peer's chain.

A first version closed the connections instead. A model tester showed that this ended a running failback, whose request was
in transit. It also found that the cached result for absent files could bring back a removed authority; only the last result is now kept.

## Cost and limit

Three `stat` calls for each call, on each side. The simulator's servers
keep their connections.

The backup site's certificate can still request cuts and read snapshots, because `sync`, `verify` and `failback` do
exactly that, and the site stores the same data. Host names would not separate the hosts of a site, which share one key.

## Tests

`test_open_connection_ends_with_the_trust_in_its_authority` and the three after it in `tests/rpc/test_calls.py`
