# From 128 automatic holds on, no mass change got one

**Found by** a model that listed the documented limits. False alarms can use up the limit, and a real change months later then shared a hold that lacked its files.

**Fix.** At the limit, a change shares an existing hold only if that is at most a day older than its clean point. Otherwise it gets its own. So a detected
change loses at most a day of work, however long the alert has been ignored.

| Option | Why not |
|---|---|
| Merge two old holds to make room | Whoever can cause mass changes could then release a hold. |
| One hold per hour | An ignored alert would keep 24 more points each day. |

**Cost.** While changes continue and nobody releases a hold, the holds grow by a point or two a day.

**What remains.** The changes of one day share a hold, and a subtree that keeps changing still stops getting holds at its lower limits, because its own job would
otherwise keep a version each day for good. The expected failure `test_mass_change_at_the_limit_holds_its_clean_point` stays.

**Test.** `test_change_at_the_limit_shares_no_hold_that_is_over_a_day_older` in `tests/repository/test_mass_changes.py`.
