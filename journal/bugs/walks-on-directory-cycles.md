# Walks on a directory cycle in a partial or damaged point (refuted)

**Suspected by** a model, by reading.

**Result.** Each walk of recovery keeps a set of visited directories, or removes an entry when it visits it. A directory
without attributes is not entered, and a placeholder counts as a directory. No code changed.

**Test.** `test_walks_end_on_a_cycle_of_a_partial_or_damaged_point` in `tests/recovery/test_inconsistency.py` runs `restore`,
`promote --mirror --partial` and `diff`.
