# A copy discarded commits of its destination

**Found by** a model tester of the repository. `promote` and a locked `hold` succeeded at the destination while the
commit of `copy` was delayed, and were gone afterwards. The tester also suspected that a rolled-back repository could
replace its newer copy, which a test confirmed.

**Cause.** The commit must be above every ID in the copied keys, so it skipped sequence numbers. Create-if-absent then
saw no conflict with the successor of the manifest that was checked. A rollback was recognized only by a lower sequence
number, which any later commits make up for.

**Fix.** The copy first commits the successor of the checked manifest. That alone only moved the race to the next
number, so the successor has the field `next_sequence`, and every writer that finds it continues there.
The copy also compares histories: the repository must
have the copy's points, backfills, failbacks, promotion and locked holds.

| Option | Why not |
|---|---|
| Commit every skipped number | Tens of thousands of commits for a day of replication |
| Skip first, then look for a concurrent commit and restore it | A crash in between loses that commit. |
| Start a first copy far ahead, so that no update skips | The collector's audit lists a prefix for every number. |

**Cost.** A copy that has points which the repository lost is never updated again. An unlocked hold that a rollback
lost looks like a released one.

**Tests.** `test_concurrent_promotion_of_the_destination_is_kept` and
`test_rolled_back_repository_does_not_replace_its_copy` in `tests/repository/test_transfer.py`.
