# A failback kept damaged files without listing them

**Found by** a model tester of recovery.

**Symptom.** With a lost run recorded, a file that a job had deleted stayed on the source. The exit code was 0.

**Cause.** A restore omits a damaged file, so the pass takes its absence for an omission. That is the safe choice, but it
is a guess, and was not reported.

**Fix.** Each such entry is listed in `inconsistent_paths`, with exit code 3. In a writable mount the deletion is certain,
and the file is moved aside.

**Rejected.** Moving all of them aside. One lost run can affect millions of files that are intact on the primary.

**Test.** `test_damaged_entries_that_stay_are_listed` in `tests/recovery/test_failback_damage.py`.
