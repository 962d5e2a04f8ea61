# From 128 automatic holds on, no mass change got one

**Found by** a model that listed the documented limits. False alarms can use up the limit, and a real change months later then shared a hold that lacked its files.

**Fix.** At the limit, a change shares an existing hold only if that is at most a day older than its clean point. Otherwise it gets its own. So a detected
change loses at most a day of work, however long the alert has been ignored.

| Option | Why not |
|---|---|
| Merge two old holds to make room | Whoever can cause mass changes could then release a hold. |
| One hold per hour | An ignored alert would keep 24 more points each day. |

**Cost.** While changes continue and nobody releases a hold, the holds grow by a point or two a day.

**Second fix.** A hold of the same day can still lack the files. Up to 1,024 holds, a change now shares one only if it is complete and no older than the `inodes` row of any
sampled, affected file. A purge of old files therefore adds no hold, and the loss of new ones gets its own. Without any limit, unpacking and deleting source trees
would add dozens of points a day. A hold on the range between two changes would keep every point of it.

**What remains.** Above 1,024, the changes of one day share a hold. A subtree that keeps changing still stops getting holds at its lower limits, because its own job would
otherwise keep a version each day for good.

**Tests.** `test_change_at_the_limit_shares_no_hold_that_is_over_a_day_older` and `test_change_at_the_limit_shares_only_a_hold_that_has_its_files` in `tests/repository/test_mass_changes.py`.
