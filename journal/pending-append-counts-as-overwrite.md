# Pending appends raised `mass_deletion`

Found by a model tester of the automatic holds.

## Symptom

Hundreds of files of 100 kB got 50 kB appended on a slow link. The alert called them overwritten, and added holds.

## Cause

A source reports an append from the start of its last 128 KiB record, so the start of such a file is pending, and pending bytes counted as changed.
Until the data arrives, the backup has the same rows as after an overwrite that makes each file longer.

## Fix

A file under 128 KiB that has grown and whose former range is pending is compared only once its data has arrived. If such files decide whether a rule
is met, the change is recorded as undecided in `detection/counters`. Retention keeps the points that its holds would have, and each pass compares the
subtree with the last point again. The sample is taken from the files whose data is there, so the first 32 of them suffice to show an overwrite.
The subtree's counter continues meanwhile, so appends hide no other loss.

| Option | Why not |
|---|---|
| Ignore pending bytes | The cursor moves on, and an overwrite that exceeds the link is never seen. |
| Stop the cursor until the data arrives | An outage would stop all retention and the alerts of other subtrees. |
| Hold at once, and release after appends | The alert is wrong meanwhile, and only an operator may release a hold. |
| Let the sender prove the append before it defers a file | It would read and hash the files for which the window has no time. |

## Cost and limit

The alert for an overwrite that makes small files longer waits for the data of up to 32 of them. Each undecided change keeps up to 8 points and costs one
comparison per pass. At 64 of them, or in a new epoch, a change is held and reported as before. If the first 32 files to arrive are overwrites and the rest
are appends, the estimate is wrong. If `detection/counters` is lost, only the changes of the last hour become undecided again.

Other pending ranges still count as overwritten, also after a short update, or an append on a source that reports no ranges. Their rows are those of any overwrite,
so waiting for them would delay the alert for every mass overwrite that exceeds the link, by hours for large files. The expected failure is
`test_pending_short_updates_raise_no_alert` in `tests/known_issues/test_storage.py`.

An earlier release reads counters with an undecided change as lost, and counts again.

## Tests

`tests/repository/test_undecided_changes.py`. It replaces the expected failure `test_appends_raise_no_alert`, whose files did not grow: they had exactly the rows
of the pending overwrite that `test_loss_of_most_old_files_holds_the_last_clean_point` requires to be held.
