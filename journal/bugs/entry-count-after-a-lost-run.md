# The entry count stayed wrong after a lost run

Found by a model tester of request histories.

## Symptom

After both copies of an `entries` run were lost and the tree was rebuilt, points reported 152 entries for 402, or 2,401 for 1,201. The low count raised a false
`mass_deletion`, and a later overwrite got no hold, because the detector skips points with under 300 entries. The high count made `failback` require `--allow-smaller`.

## Cause

Each publication adds its insertions and deletions to the count. Those of a rebuild repeat the lost run's, which the count already has. Nothing counted again.

## Fix

The lost run's net number of entries is unknown, and a scan of the table is too long for a commit. A publication that the damage affects
therefore sets `miscounted_point_id`. Once the last point is intact, the leader counts its entries and commits the difference. The next publication has the
right count, also if it only refreshes the point.

## Cost and limit

One scan of `entries` per repair, which delays garbage collection. The points until then keep their wrong count, and its changes can raise
`mass_deletion`. Making that rule ignore those points would hide a real deletion, so it does not. A count that an earlier release
had already left wrong is not corrected.

## Tests

`test_entry_count_is_corrected_after_a_lost_run` in `tests/repository/test_lost_metadata.py`
