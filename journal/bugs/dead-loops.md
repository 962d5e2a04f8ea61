# A failed thread start ended a node's work for good

## Symptom

After 3 s at its task limit, a receiver stayed alive and never accepted a connection again.

## Cause

The accept loop ended on the error of `Thread.start`. Other places had the same kind of fault: loops
that caught only `FidsyncError`, and code that recorded "a thread is running" before its start failed
(the readmission of a server, status probes, cached queries, backfill jobs).

## Fix

`background.py` starts these threads. A loop logs any exception and runs again. A thread start waits
for the limit, and ends the process after 30 s. The accept loop closes the connection instead, or any
caller could end the process. The delay between retries is 5% of the fault's duration, between the
loop's interval and 5 s (60 s for maintenance). A sender's polls and all renewals keep their interval.

## Rejected

| Option | Objection |
|---|---|
| End the process on any uncaught exception of a thread | A prefetch or one connection could end a node. |
| Double the delay after each attempt | From 0.5 s, a fault of 8 s can last 16 s. With 5%, one of up to 10 s is not prolonged. |

## Test

`tests/test_background.py`, and the two tests of failed thread starts in `tests/rpc/test_calls.py`
