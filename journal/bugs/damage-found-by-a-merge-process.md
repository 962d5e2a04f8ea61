# Damage that only a merge process had seen

**Found by** reading the change that added merge processes.

**Symptom.** A damaged pack or run that a merge process failed to read stayed unexamined until the scrub's own pass, or another reader, reached it.

**Cause.** A failed read puts its key in a queue of the process. The scrub of a maintenance process takes that queue, and a worker writes it to `scrub/reports/`. A merge process did neither.

**Fix.** It writes a report after each merge that had a failed read.

**Test.** `test_merge_process_directs_the_scrub_to_an_object_that_it_failed_to_read` in `tests/repository/test_maintenance_process.py`.
