# A released automatic hold returned

Seen once by a model tester of the automatic holds, and reproduced from the code.

## Symptom

After `fidsync release mass-deletion-2`, the hold and its alert came back without any further change.

## Cause

The detector commits a hold, and writes its cursor later to another object. After a crash in between, beside a concurrent `prune`, or for as long as a full
disk refuses the cursor, it examines the same windows again. Nothing told it that the change had been acknowledged.

## Fix

The manifest keeps the record of a released change until the next change is recorded. The detector adds no hold if that record covers the subtree, and
none of the affected files has changed since its report. Comparing only the held point would hide a change that has continued.

## Limit

The rule for the whole tree holds at publication, and the detector examines the same deletion in its next pass. A release between the two is followed
by one more hold, which names the subtree. This is kept on purpose: the fall of the entry count does not show which subtree lost files, so suppressing the
second report could hide a replacement of files elsewhere. The tester's record does not show which of the two cases occurred.

A hold for an exclusion that is too large to examine has no record, so a repeated examination adds it again.

## Test

`tests/repository/test_released_holds.py`
