# One slow confirmation deferred all later ones

**Found by** a model reader of the reserved plan IDs, and reproduced in the simulation.

**Symptom.** After one confirmation had taken 25 s, every publication stayed unconfirmed until the next cut, 20 s later. So did its clear, and the source's record of it.

**Cause.** A confirmation is deferred if the last one would not end before the next cut. Only those that were not deferred were measured.

**Fix.** Deferred confirmations are measured too.

**Test.** `test_one_slow_confirmation_does_not_defer_all_later_ones` in `tests/faults/test_reservations.py`.
