# A window that kept failing kept its snapshot

**Found by** a model tester of the core.

**Symptom.** The store accepted small objects and refused packs. After 11 minutes and 606 attempts, the same plan was open and
its snapshot still existed.

**Cause.** Every completed call counted as progress, also those that each attempt repeated.

**Fix.** A plan is also stalled once its attempts have saved no new task result for the same timeout.

**Options.** A limit on the number or duration of failed attempts would end a long window that advances between failures.

**Test.** `test_repeated_calls_of_a_failing_plan_are_no_progress` in `tests/sender/test_stall_timeout.py`.
