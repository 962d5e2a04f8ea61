# Encryption that spared a header got no hold

A documented limit.

## Symptom

400 files were overwritten except for their first 4 KiB, and retention pruned the clean point.

## Cause

Only that block was compared.

## Fix

A file with an intact start also counts if two of the three blocks at its quarters differ. One block would
count a short update in the middle of many files.

## Cost and limit

Up to four times the reads for 32 files in each comparison. Three limits remain:

- Changing less than half of each block is indistinguishable from an update, without knowing the file's format.
- A count expires between 10 minutes and an hour after its last change. Any expiry can be outwaited, and without
  one the ordinary turnover of every directory is a mass change.
- The 32 holds bound what a user can make the repository keep. Without a bound, repeated changes fill it and stop
  replication for everyone; replacing old holds lets a second change remove the first clean point.

## Tests

`test_overwrite_of_most_bytes_after_a_header_is_a_mass_change` in `tests/repository/test_mass_changes.py`. The last
two limits are in `tests/known_issues/test_storage.py`.
