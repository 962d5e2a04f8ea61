# A reload ended `point_stale` during a storage outage

**Found by** reading what a node's monitoring replaces at a reload.

**Cause.** While the repository is unreadable, a receiver derives the age from the last point that it saw. A reload replaced the observer, which held
that time. `point_stale` and `dataset_stale` then ended at the backup site, or were never raised, for the rest of the outage. `replication_stopped` remained.

**Fix.** The new observer gets the time of the old one.

**Test.** `test_reload_during_a_storage_outage_keeps_the_alert_of_the_age` in `tests/test_reload.py`.
