# A revocation does not change the master key

A documented limit. Open.

## Symptom

The holder of a revoked key file who has kept the master key, or an old version of the slot, can decrypt objects that are written after
`key revoke-others`.

## Cause

A key file only wraps the one master key.

## Failed attempt

`key revoke-others` generated a new master key, stored the previous one wrapped with it, and rewrote the remaining slot. Readers tried the keys
from newest to oldest, and writers read the slot before each write. Existing repositories needed no conversion, and chunk hashes were unaffected
because they use no key. The test of this bug passed, and so did a writer that ran across the revocation and a `copy` that followed it. These failed:

| Case | Result |
|---|---|
| A second `key revoke-others` that had read the slot before the first | It wrote the old key back. The only copy of the new key was gone, and with it **every object written since**. |
| A running process whose key file is the revoked one | It cannot obtain the new key, and failed every write. `test_running_process_writes_after_its_key_file_is_revoked` requires that it continues. |
| Another repository is mounted at the path | An unknown key looks like a rotation, so the three tests of [a stale master key](stale-master-key.md) failed. |
| `copy` with a rotated or rolled-back repository | Three cases of its tests failed, because the process held the revoked file. |

The first needs numbered slots that are written with create-if-absent, which is a new format for `encryption/`. [`copy`](copy-overwrote-key-slots.md)
could then no longer treat a slot as constant, and a destination with a rotation of its own would have to merge two chains of keys. The second is inherent:
a process that has only the revoked file either stops or writes objects that this file decrypts. On S3, each write would also cost a read of the slot.

The attempt was not kept. An error in it loses the repository, whereas replicating to a new repository already replaces the key.

## Test

The expected failure `test_revoked_key_file_does_not_yield_the_key_of_new_objects` in `tests/known_issues/test_storage.py`
