# Senders accepted a repository that lacked a backfill

**Found by** a model tester of the repository. `copy` ran while a job was sending point N, `sync` then confirmed N, and
the receiver moved to the copy. Status was `ok`, although N was partial there.

**Cause.** The coordinator compared only the last point ID, which a job does not change. Reading showed two more gaps:
it answered `sync` before it had recorded the job's end on the source, and it did not check the reply that opens a
plan, so a rollback during a cut passed.

**Fix.** `sender/progress.py` also compares the newest complete point, the number of failbacks and, for equal point IDs,
the number of pending files, which covers a point that stays partial. The coordinator records each state before it
confirms anything from it, and checks the reply that opens a plan. `sync --path` records it too, because a running
job can make a path exact.

A copy with equally many pending files can still lack committed ranges. By reading, that is harmless: one commit adds
a batch's data and removes its rows from `pending`, so the copy has those ranges as pending, and they are sent again.

**Rejected.** The manifest's sequence number would be simpler, but maintenance advances it in the original and `copy`
advances it in the destination. It would refuse good copies and accept outdated ones.

**Cost.** About five more reads of the source's state store per cycle, outside the barrier. Not measured.

**Tests.** `test_rollback_of_a_backfill_is_refused_until_it_is_accepted` and
`test_rollback_of_a_backfill_during_a_cut_is_refused` in `tests/sender/test_repository_rollback.py`.
