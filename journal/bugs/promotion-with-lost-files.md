# `promote --mirror` exited with 0 although it had omitted damaged files

**Found by** a model tester of the backup site.

**Cause.** Only pending files set the exit code.

**Fix.** It lists the lost entries of the index, so a repeated command does too, and exits with 3. The invalid entries
of an inconsistent source lack no data, and remain warnings.

**Test.** `test_promotion_names_a_damaged_file` in `tests/recovery/test_second_promotion.py`.
