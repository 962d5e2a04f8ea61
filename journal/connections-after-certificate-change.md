# A replaced certificate stayed usable

A documented limit. A model found the session tickets while fixing it.

## Symptom

A peer kept its open connection after its authority was removed.

## Cause

Only a handshake checks a certificate. Servers also issued session tickets, with which a handshake skips that check.

## Fix

When its files change, a server ends the receiving half of each connection, so a running call still gets its reply.
A client discards idle connections of its former files. No tickets are issued. Checking the old certificate against
the new authorities was rejected, because Python 3.11 does not expose the peer's chain.

## Cost and limit

Three `stat` calls for each call, and a request that is in transit at the change fails once. The simulator's servers
keep their connections.

The backup site's certificate can still request cuts and read snapshots, because `sync`, `verify` and `failback` do
exactly that, and the site stores the same data. Host names would not separate the hosts of a site, which share one key.

## Tests

`test_open_connection_ends_with_the_trust_in_its_authority` and the two after it in `tests/rpc/test_calls.py`
