# One unmounted receiver stopped all replication

Found by a model tester of the connectors.

## Symptom

One of three receivers lost the mount of its repository, and no point was published until it was killed.
After a restart it created a second repository below the mount point, and accepted uploads into it.

## Cause

An absent root gave errors that neither suspend a receiver nor make a leader unhealthy. At start-up, an
empty location always meant a new repository.

## Fix

An absent root is a storage error ([unmount-recorded-as-loss.md](unmount-recorded-as-loss.md)). A
receiver that finds an empty location asks the others, and creates nothing while one of them is healthy.

## Cost and limit

The first start waits up to 1.5 s for each peer that does not answer. A receiver that starts without its
mount while no other is reachable still creates a second repository: it has no local state that could
distinguish this from a first start.

## Tests

`test_receiver_creates_no_repository_beside_that_of_a_healthy_peer` in
`tests/repository/test_receiver_start.py`, and the first in `tests/repository/test_storage_outage.py`
