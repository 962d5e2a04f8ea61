# `verify --repair` did not record a damaged pack

Found by a model tester of the operator's tools.

## Symptom

`verify --repair` reported a lost pack of the newest point. All points were still listed as complete, and
`prune` deleted the only intact version of the file.

## Cause

Only the scrub recorded damaged packs, and its pass can take 30 days. `verify` told it nothing.

## Fix

Every `verify` reports its damaged packs to the scrub. With `--repair` it records those that remain
damaged, also if the repair from the source fails. Recording them first was rejected: windows would
rebuild files that the command has just repaired. A media error is left to the scrub, which waits a minute.

## Cost

`--repair` reads each damaged pack twice more.

## Tests

`tests/repository/test_verify_repair.py`
