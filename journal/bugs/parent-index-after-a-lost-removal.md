# The parent index lacked a name after the loss of an `entries` run

**Found by** the fault campaign with `--lustre`, with seed 141000.

**Symptom.** After the rebuild, `verify` reported "parent index lacks a link" for a file with several names. Queries by FID omitted that path.

**Cause.** The lost run had the removal of a name, so the older entry counted again, while the parent index kept its own tombstone. A client then gave
the same file that name again. The rebuild found no difference in the directory, and wrote no row to either table. A script shows this; for the seed,
compaction had left only the result.

**Fix.** Listing a directory that has lost entries writes the links of its unchanged entries too.

**Options.** Adding them in the maintenance step that deletes stale links would leave the first repaired points without them.

**Cost.** Each listing of such a directory writes a row per entry, for as long as the damage is recorded.

**Test.** `test_parent_index_has_a_name_whose_removal_was_lost` in `tests/faults/test_missing_data.py`.
