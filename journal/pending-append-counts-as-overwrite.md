# Pending appends raise `mass_deletion`

**Found by** a model tester of the automatic holds. Open.

**Symptom.** Hundreds of files of 100 kB got 50 kB appended on a slow link. The alert called them overwritten, and added holds.

**Cause.** A storage server reports up to 128 KiB too much for an append, so the start of such a file is pending, and pending bytes count as changed.

**Why it stays.** Until the data arrives, the backup has the same rows as after an overwrite. Waiting for it would delay the hold and the alert for
exactly the changes that exceed the link, as a mass overwrite does. The false alarm loses nothing.

**Test.** The expected failure `test_appends_raise_no_alert` in `tests/known_issues/test_storage.py`.
