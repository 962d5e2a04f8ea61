# A rotation that never reached the highest keys

**Found by** reading the tiered policy, and confirmed with the model of `experiments/compaction_levels.py`.

**Symptom.** With continuous pruning, some runs were never rewritten, so their unneeded rows and file data stayed.

**Cause.** The rotation took the due run with the lowest key, in the first table that had one. A run is due again after the time that its table takes at 50,000 rows/s.
If a table gets less than that, its first runs are due again before its last are reached. A single receiver has one thread for this work, which five tables, repacking and all other merges share.
The leveled policy took the oldest run of a level, but also preferred one table.

**Fix.** Each level starts at its due run that has waited longest, and of the tables the one with the oldest such run goes first.

| 100 million rows, one day, merges at | Runs never rewritten: before; after | Oldest run (s): before; after |
|---|---|---|
| 60,000 rows/s | 0; 0 | 2,315; 2,315 |
| 40,000 rows/s | 8 of 109; 0 | 86,400; 2,894 |

Each is one seeded run. The write amplification of a prune of 400 million rows was 3.2 before, and 3.1 after.

**Test.** `test_rotation_reaches_every_run_although_all_become_due_again` in `tests/repository/test_compaction.py`.
