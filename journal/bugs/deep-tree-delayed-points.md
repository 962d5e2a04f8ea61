# A deep tree that left `paths.exclude` delayed every point

**Found by** a model tester of the core.

**Symptom.** After the rename of a chain of 300 directories out of an excluded path, windows with a budget of 3 s took up to a minute
on a loaded host, and `sync --path` for another subtree timed out.

**Cause.** A walk with pending inodes ran 64 rounds whatever the time. With path rules, each round reads the links of all ancestors,
with one call per level.

**Fix.** That minimum share also ends after 10 s.

**Limit.** The calls for such a chain still grow with the square of its depth, and points are partial until it is copied.

**Test.** `test_slow_rounds_of_a_deep_subtree_do_not_delay_the_window` in `tests/faults/test_walk_regressions.py`.
