# A partial promotion omitted a confirmed subdirectory

**Found by** a model tester, by reading.

**Cause.** A pending directory got the version of the newest point in which all below it is exact. A later point can
have an exact subdirectory beside a pending file.

**Fix.** It gets the version of the newest point in which it is not pending itself, and the same search is repeated for the
paths that are pending there. No path below it is exact in a later point. A point with damage or unchecked servers is
still used only if the whole directory is exact.

**Cost.** One more restore for each point that supplies a version.

**Tests.** `test_pending_directory_keeps_a_confirmed_subdirectory` in `tests/recovery/test_partial_points.py`. The
oracle of `test_promoted_mirror_matches_the_model` had the old rule, and now has this one.
