# The error of an abandoned job stayed in the status

**Found by** a model reader of the reserved plan IDs, and reproduced in the simulation.

**Symptom.** A backfill job lost its snapshot, and the next cycle abandoned it. The coordinator kept reporting the job's error beside complete points.

**Cause.** The error ends when a cycle supervises a state without a job. A window on a reserved ID skipped that, and each such window reserves the next ID.

**Fix.** Such a window supervises its base too, which needs no request.

**Test.** `test_error_of_an_abandoned_job_ends` in `tests/faults/test_reservations.py`.
