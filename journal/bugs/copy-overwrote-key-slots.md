# `copy` overwrote intact key slots

Suspected by a model tester of the operator's tools, by reading, and reproduced in a test.

## Symptom

Both copies of the slot of a spare key file were corrupt in the repository. `copy` reported a complete copy, and that file no
longer opened the destination either.

## Cause

Each pass mirrored `encryption/` without a check. Only the holder of a key file can check its slot.

## Fix

A slot never changes. A version of the wrong length, or of zeros, is ignored. The destination keeps its versions if the
repository has one of them, and otherwise gets one version from each location. A reader tries both and repairs the other.

| Option | Why not |
|---|---|
| Never overwrite a slot | A destination with two corrupt copies would stay unreadable after a complete pass. |
| The majority of the four objects | After a tie has put a corrupt version into the destination, the next pass finds it three times. |
| A checksum beside each slot | Existing slots have none, and their key files may be offline. |

## Cost and limit

Four small reads for each key file and pass. One corrupt copy at the destination is left to the next use of its key file
there. Damage to three of the four objects can still leave the destination without an intact one.

## Test

`test_copy_keeps_or_restores_an_intact_key_slot` in `tests/repository/test_transfer.py`
