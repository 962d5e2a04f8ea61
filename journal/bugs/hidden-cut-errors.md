# A later error hid a shard's rollback

**Found by** a model tester of clients. In 16 of 20 calls, status had only "end_index 4 is not between 0 and 0".

**Cause.** After the refused cut, clearing the log failed too, and the sender kept only its last error.

**Fix.** The error of a cut is reported beside later ones, until the next cut.

**Cost.** None.

**Test.** `test_error_of_a_cut_is_reported_until_the_next_cut`.
