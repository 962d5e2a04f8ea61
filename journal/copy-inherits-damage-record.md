# An intact copy inherits the record of a lost pack

Found by a model tester of the operator's tools. Open.

## Symptom

The repository recorded the loss of a pack that its copy had. After the next `copy`, `points` marked the copy's intact points as damaged, and
`failback` refused them.

## Cause

`copy` commits the manifest unchanged. Only the scrub removes such a record, after a later complete point.

## Options

None was implemented. Omitting the record changes a manifest whose position may be in the middle of the rebuild that the record started.
Treating it as new damage would stop the updates of an intact copy until those points are pruned.

## Test

The expected failure `test_intact_copy_has_no_damaged_point` in `tests/known_issues/test_copy.py`
