# Hung servers

## Problem

A server sends heartbeats while a handler runs, so a receiver whose storage hung kept every call
waiting. The pool's probe blocked on the same storage and received heartbeats too. A call should leave
such a server within about 4 s, but a 12 MiB upload on a slow link or a long reduce must not be repeated.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| A short deadline on every call | Calls last from 1 ms to hours (the first `zfs send` of an OST). Any fixed value either waits too long or prevents progress. |
| Heartbeats only while the handler makes progress | Every handler and library call would have to report progress. |
| A fixed deadline on probes | On a congested link all probes miss it, and calls would move although no server is better. |
| Probe all servers at once, and compare | Chosen. It costs one probe per server every 0.6 s while a call is older than that. |

A server is unresponsive if it still fails 2 s, plus three times the first reply's latency, after
another server has answered. `test_pool_moves_a_call_from_a_hung_server_and_readmits_it` takes 3.1 s.

## Consequences

- A request can itself delay its server's probes, and would then move forever. Each move doubles the
  time for which the next attempt is exempt.
- Sole servers, source servers, and a call that hangs while probes succeed have only the client's
  deadline of 600 s. Each expiry doubles it for that request type, so slow requests finish in the end.
- A thread in a hung system call ignores cancellation, and every probe would add one. Above 128
  cancelled handlers a server refuses requests.
- Cancellation resets the connection, so unsent data does not use the link. The server notices at its
  next heartbeat, so each level of nested calls adds up to 0.5 s.

## Protocol version

Release 0.1 ignores unknown fields, so a version field in requests would not stop it. TLS's ALPN costs
no round trip, and 0.1 negotiates none, which both a new client and a new server can see. Python's
`ssl` completes a handshake without a common protocol, so the server answers the first request with an
ordinary error, which 0.1 prints.
