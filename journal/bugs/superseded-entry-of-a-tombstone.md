# A correct delete that was reported as unmatched

**Found by** the first seed of `tests/repository/table_model.py`.

**Symptom.** `status` reported "1 deleted directory entries were absent from the backup, so its tree may be wrong", and asked for `fidsync resync /`. Every point was right.

**Cause.** A name was created, deleted and created again. The two entries were in dense runs of one level, and the tombstone between them was in a sparse run of another.
The merge of that level dropped the first entry, which no retained point saw. When the tombstone was merged, no older row remained.
The leveled policy had always merged the versions of a key in the order of their age. The test of arbitrary merges did not read the counter.

**Fix.** A merge looks up the keys of its unmatched tombstones in its base, and does not count one that has a later version before the next retained point.
That version exists whenever the entry was dropped: even as a tombstone, it stays while another run has an older row of its key.

**Options.** Keeping each superseded entry that another run's bounds could separate from its successor would keep nearly all, because sparse runs span all keys.

**Cost.** One lookup for each batch with such a tombstone. A real mismatch goes unreported if the name is used again before the next retained point.

**Test.** `test_delete_is_not_unmatched_after_a_later_entry_has_replaced_its_entry` in `tests/repository/test_compaction.py`.
