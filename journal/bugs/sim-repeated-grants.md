# A restored shard granted the FIDs of a running client

Found by a model tester of the clients.

## Symptom

After a metadata server was restored from a copy, two new files had one FID, and one overwrote the other's data.

## Cause

Two starts from one copy grant the same sequences, and a creation did not check its FID.

## Fix

A shard records the client that first uses each sequence. It refuses any other, which then asks for a new one.
The first version dropped all of that client's sequences, so it could be granted one that it had already used.

## Cost and limit

One row for each used sequence. A new file can still get the FID of a lost one, and start with its data. An attempt
with random grants ended that, but also the reuse of FIDs that Lustre has: three tests of the backup in
`test_reused_fids.py` could no longer set up their case, so it was undone. Destroying the old objects at each grant would block creations while any storage server is down.

## Tests

`tests/sim/test_restored_shard.py`. The remainder is in `tests/known_issues/test_simulator.py`.
