# Keys from the primary site were trusted

Found by a model tester of the guards. The model that fixed it found the other three routes by reading.

## Symptom

A published `chunks` run listed manifest keys as its packs. Once compaction had replaced it, garbage
collection deleted both copies of every manifest, and with them a locked hold.

## Causes and fixes

| Cause | Fix |
|---|---|
| The collector deleted any ledger key with a sequence number. | It deletes only well-formed pack keys for the ledger, and nothing outside `data/`. |
| One run key could be committed with two descriptors. The collector added the usage of one and subtracted that of the other, which deleted live packs. | It subtracts the descriptor that it counted. |
| Repacking identified a chunk by its location. A row for the chunk's first byte, with a valid hash, moved the rows of older points to a copy of that byte. | The hash is part of the identity. |
| `ListKeys` accepted `../` and absolute paths, and `PutObject` could create a file in place of a future writer's directory. | Receivers check the form of these keys, and of the run and pack keys in a commit. |

Refusing the run at publication is not sufficient: the receiver does not read the usage of a run whose
descriptor names one pack, and compaction computes a new usage from the rows. Refusing all packs
outside the plan's prefix, as the report proposed, would forbid sharing the data of earlier windows.

## Cost

One regular expression match for each pack key, and 16 bytes for each remembered move.

## Tests

In `tests/repository/test_history_protection.py`: `test_collector_deletes_only_packs_for_a_forged_run`,
the test before it and the two after it.
