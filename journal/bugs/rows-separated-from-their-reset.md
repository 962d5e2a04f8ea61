# Rows that a merge separates from their reset

**Found by** `tests/repository/table_model.py`, whose seeds 102 and 134 left dead `pending` rows after a prune.

**Symptom.** Rows of a deleted file, and in `chunks` their data, stay until the next prune. No point sees them.

**Cause.** A merge looks up the resets of only the first file of each batch. Those of other files lie within the inputs' bounds, so a later merge of the overlapping runs applies them.
If the merge drops the preceding rows, or splits its output there, the file starts a run that no longer overlaps the reset, and is not due.

**Not fixed.** It delays one file for each run by one prune. Looking up the resets of every file would cost a lookup for each appended file in each merge,
and runs that are due whenever they share a FID would be merged forever. The model therefore prunes twice before it counts rows.

**Test.** `tests/known_issues/test_compaction.py`, an expected failure.
