# A partial promotion can omit a confirmed subdirectory (open)

**Found by** a model tester, by reading.

**Cause.** A pending directory gets the version of the newest point in which all below it is exact. A later point can
have an exact subdirectory beside a pending file. `restore --path` still copies it from that point.

**No fix was attempted.** It needs versions from several points within one directory.

**Test.** `test_partial_promotion_keeps_a_confirmed_subdirectory` in `tests/known_issues/test_failback.py`.
