# A lost manifest undid a promotion or a hold

A documented limit, which a model listed as a contradiction while collecting the promises.

## Symptom

After both copies of the newest manifest were deleted, or corrupted and superseded by `verify --repair`,
a confirmed promotion no longer fenced the primary, and a locked hold was gone.

## Cause

The substitute for the newest manifest is its predecessor, which lacks the last commit.

## Fix

A promotion, failback, hold, lock or release appends a duplicate manifest before it returns. A repeated
command adds the duplicate that an interrupted one omitted. Separate objects for the fence and the locks
were rejected: they would change the format, and could not be updated atomically with the manifest.

## Cost and limit

One more commit for each of these commands, and each time that a mirror moves its hold. A publication is
not duplicated before it is confirmed, so it can still be undone, which senders report as a rollback.

## Test

`test_loss_of_the_newest_manifest_undoes_no_confirmed_command` in `tests/repository/test_scrub.py`
