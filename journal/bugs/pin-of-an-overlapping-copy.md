# A copy that ended let a collector damage an overlapping one

Suspected by a model tester of the backup site, by reading, and reproduced in a test.

## Symptom

`copy` reported a complete destination, from which a collector had deleted the new objects.

## Cause

All passes share [one pin](copy-and-garbage-collection.md), which the first to end removes. A collector that started
then ran until the other pass's next renewal, up to 10 s later, and so could delete an object after its last test.

## Fix

A pass renews the pin and the token before each test of its objects. That stops every collector that has read the
former manifest, and the test replaces what it has deleted. It covers an expired pin too.

A pin for each pass was rejected: that of a killed pass would need a timeout, which a copy without a receiver cannot
measure, and passes that always overlap would never collect.

## Cost and limit

Four small writes. A pass that loses its pin after the first test, and is killed between its commit and the second,
leaves the missing objects to the next pass.

## Test

`test_collector_that_starts_after_an_overlapping_copy_deletes_nothing` in `tests/repository/test_transfer.py`
