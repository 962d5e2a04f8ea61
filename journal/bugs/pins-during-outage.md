# An outage expired the pins of running readers

Seen once by a model tester of the repository.

## Symptom

After the repository had been absent for 905 s, the collector deleted the pins of three running mounts.
No read failed, but the objects of their points were unprotected until the next renewal.

## Cause

A pin's age was the time since the collector first saw it unchanged, although no reader could renew it
during the outage.

## Fix

The interval between two successful listings adds at most 30 s. Restarting the age after an error was
rejected: a paused collector sees none, and frequent errors would keep a dead reader's pin forever.

## Cost

If the collector lists the pins less often than every 30 s, a dead reader's pin lasts longer.

## Test

`test_pin_does_not_age_while_the_collector_cannot_read_it` in `tests/repository/test_storage_outage.py`
