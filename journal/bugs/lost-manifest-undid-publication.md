# A lost manifest undid a publication

A documented limit, which a model listed as a contradiction while collecting the promises.

## Symptom

After both copies of the newest manifest were deleted, or corrupted and superseded, a point that `sync` had
confirmed was gone. Its records were already cleared, so only a full comparison could follow.

## Cause

The predecessor substitutes for a lost newest manifest. [Commands](lost-manifest-undid-commands.md) were
committed twice, but windows, backfill batches and the detector's holds were not.

## Fix

A receiver reports a state to a sender only once two manifests have its position, pending files and job. That
includes a plain read, by which a sender learns of a commit whose receiver was killed. Any successor counts, so
the duplicate is often a compaction's commit. The detector duplicates its hold before it advances its cursor.

The first version omitted the job from the comparison, and its test lost a batch that changed nothing else.
Detecting the deletion instead was rejected: a pointer to the newest number is one more object that can be lost
with the manifest, and would only report the loss.

## Cost and limit

Up to one more commit for each window, batch and opened job, and a read of the previous manifest for each
reply. The effect on the point age was not measured. A reader can see a point before it is confirmed.

## Tests

`test_loss_of_the_newest_manifest_undoes_no_reply` in `tests/repository/test_commit_requests.py`, and
`test_loss_of_the_newest_manifest_undoes_no_automatic_hold` in `tests/repository/test_mass_changes.py`
