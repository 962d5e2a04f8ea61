# A storage server with a slow disk stopped all points

Found by a model tester of faults under load.

## Symptom

While each sync of one simulated storage server took 7 s, every cut included it and failed, which used up the time for barriers.

## Cause

The probe that readmits a server committed nothing on an idle one, and so did not use its disk.

## Fix

The probe increments a counter before it commits.

## Cost and limit

One small write for each probe.

## Tests

`test_probe_of_an_idle_server_waits_for_its_disk` in `tests/sim/test_server.py`
