# The last failback pass succeeded beside a job that wrote through a mapping

**Found by** a model tester of the fix for pre-copies.

**Symptom.** A job that nobody had stopped kept writing to a mapped page. `failback` exited with 0, and the mirror then
overwrote the job's last writes.

**Cause.** The job dirtied the page again between the only flush and the first scan. Both scans then saw the same change time.

**Fix.** The tree is flushed again after the first scan, once the clock has passed the newest change time.

tmpfs never cleans a page, so there both scans also hash the data.

**Cost.** A second `syncfs` per pass. On tmpfs, each scan reads all data.

**Test.** `test_last_pass_fails_beside_a_job_that_writes_through_a_mapping` in `tests/recovery/test_failback.py`.
