# An intact copy inherited the record of a lost pack

Found by a model tester of the operator's tools.

## Symptom

The repository recorded the loss of a pack that its copy had. After the next `copy`, `points` marked the copy's intact points as damaged, and
`failback` refused them.

## Cause

`copy` committed the manifest unchanged. Only the scrub removes such a record, after a later complete point.

## Fix

Each pass reads all chunks at the destination, so it omits a record of which no pack is damaged there. If the record's rebuild is unfinished
and partial points follow the newest complete one, the record stays and covers only those.

| Option | Why not |
|---|---|
| Always omit the record | The position would keep a cursor for it, and the last point would count it as pending. |
| Treat it as new damage | An intact copy would not be updated until those points are pruned. |

## Cost and limit

None at run time. Those partial points stay marked. One record can cover several packs, and stays whole if any is damaged at the destination.

## Test

`test_intact_copy_has_no_damaged_complete_point` in `tests/repository/test_transfer.py`
