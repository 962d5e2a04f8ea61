# A time that the destination cannot store was not reported

**Found by** a model tester of the operator's tools.

**Symptom.** A file of 1850 was restored onto ext4 as one of 1901, with exit code 0.

**Cause.** `utimensat` clamps a time without an error.

**Fix.** A modification time outside the years 1970 to 2038 is read back, and counts as rejected if it differs.

**Test.** `test_time_that_the_destination_clamps_is_reported` in `tests/recovery/test_restore.py`.
