# `verify` saved no progress while it read metadata

Found by a model tester of the operator's tools.

## Symptom

No checkpoint existed after 25 s of that phase, although one is promised every 10 s.

## Cause

The checkpoint had a position only for chunks and for the comparison with the source.

## Fix

Runs and FID sets are checked in key order. The checkpoint has the last key and the damaged objects,
which a resumed run reads again.

## Cost and limit

Like data, a run that is written meanwhile can be left to the next `verify`. The tree check saves its
position, its FID sets and one row per file with several links, so its checkpoint grows with the tree. It continues with
its own point, or starts again if that was pruned.

## Test

`test_check_of_metadata_resumes_and_keeps_its_findings` and `test_tree_check_resumes_after_each_task` in `tests/recovery/test_verify.py`
