# File times decided which files of a stopped server were recent

**Found by** the fault campaign with seed 72004, and a model tester of the core.

**Symptom.** With the coordinator's clock set back, idle files were read after an outage. With it set ahead, or with an old
write and a late write-back in one long window, a changed file counted as exact.

**Cause.** A full walk writes rows for idle files too, so the search for recent rows kept only those whose ctime was near the
time of the cut.

**Fix.** Any row after the last full walk counts as recent. Times filter only the rows of the walk itself, and the newest
ctime limits a clock that is ahead. A file that is pending only for being recent is not read when its server returns.

**Rejected.** Keeping every written FID of 20 minutes in the position needs no times, but would add megabytes to each commit.

**Test.** `test_recent_file_is_pending_whatever_its_times` and the two tests before it in `tests/sender/test_outages.py`.
