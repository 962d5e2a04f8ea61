# A window built on a publication that another had replaced

**Found by** a model reader of the reserved plan IDs, and reproduced in the simulation.

**Symptom.** The manifest of an unconfirmed publication was lost, and a second coordinator published the same plan again,
under the same sequence number but with a pending file. The first coordinator's next point was listed as complete without that file.

**Cause.** The first coordinator kept the position of the lost manifest. Opening its plan compared only the cut and the reserved ID,
which both publications shared. Lookups compare the base's clock, but a receiver that has cached the lost base still answers them.
A window without records took a new base, and also kept the lost position.

**Fix.** The reply to `OpenPlan` is the stored base, and the window is published only if that has the reservation's clock. Otherwise, and for a
window without records, the cycle reads the state again and resumes the plan.

**Options.** Sending the clock in `OpenPlan` would save the read of the base, which is beside the tasks and usually from memory.

**Test.** `test_lost_publication_that_another_coordinator_replaces` in `tests/faults/test_reservations.py`.
