# An interrupted promotion stopped the mirror for ever

**Found by** a model tester of the backup site.

**Cause.** Its request file did not name the promotion, and outlived the failback.

**Fix.** The file has the count of failbacks, and applies only while that is current.

**Test.** `test_failback_ends_the_request_of_an_interrupted_promotion` in `tests/recovery/test_second_promotion.py`.
