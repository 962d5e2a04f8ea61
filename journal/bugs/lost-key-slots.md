# Lost key slots left a backup that nobody could read

## Symptom

A lifecycle rule deleted `encryption/`. `sync` succeeded and the state was `ok`, but `restore` called
the repository unencrypted.

## Cause

A process on S3 read its slot only once, and the scrub omitted the slots.

## Fix

The leader checks both copies of every slot each 5 s, and rewrites lost ones from memory. Its main
process does that, because a restarted maintenance process could no longer obtain the master key.
If no slot is intact and the write fails, the state is `damaged`. A command that finds an encrypted
manifest and no slot says so.

A slot is written only if a manifest decrypts with the same master key. The first version tested that
with an ordinary read. In a directory, such a read adopts the key of a newly mounted repository, so the
second manifest would have passed, and that repository's slots would have been overwritten.

## Limits

If the slots and the revocation markers are all lost, a new leader knows only its own slot, and rewrites
it even if it was revoked while another receiver led.

## Test

The last four tests of `tests/repository/test_encryption.py`, and `tests/deployment/test_encrypted_cluster.py`
