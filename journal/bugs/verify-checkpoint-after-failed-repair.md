# `verify` read nothing after a failed repair

Suspected by a model tester of recovery, by reading, and reproduced in a test.

## Symptom

After a `verify --repair --checkpoint FILE` whose repair failed, the next run passed a corrupt pack, at any later time.

## Cause

The checkpoint of the finished check was kept, so that a repetition could start at the repair. A file does not expire.

## Fix

It is deleted whenever the findings are reported, as the manual says.

## Cost

A repeated `--repair` reads everything again. The damaged packs have been reported to the receivers, which repair them meanwhile.

## Test

`test_run_after_a_failed_repair_reads_everything_again` in `tests/recovery/test_verify.py`
