# Receivers committed to a store that they had refused

Found by a model tester of the connectors.

## Symptom

Receivers restarted behind a gateway that drops `If-None-Match`. They logged the refusal and then
published, so `sync` succeeded and the source's records were cleared.

## Cause

A receiver serves after a failed start-up test so that `status` can show the cause, but it served every
request. Its maintenance process, which commits too, needed only a readable manifest.

## Fix

Until the test passes, the receiver fails the senders' requests and probes with that error, and is
unhealthy as a leader. The maintenance process runs the same test before it starts. Exiting instead
would have hidden the cause from `status`.

## Cost

The start-up test runs twice for each receiver. A deployment that replicated to such a store now stops.

## Tests

The first two in `tests/repository/test_receiver_start.py`
