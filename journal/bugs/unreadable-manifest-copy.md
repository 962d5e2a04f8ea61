# A media error on one manifest copy blocked every commit

Found by a model tester of the operator's tools.

## Symptom

The second copy of the newest manifest gave `EIO`, and the first was intact. `sync`, `hold`, `promote` and
`verify --repair` all failed.

## Cause

A process that cannot read the second copy completes the commit before it relies on the manifest. That
step replaced a missing or corrupt copy, but not an unreadable one, and the scrub needs the same step.

## Fix

A media error also replaces the copy from the first. Other storage errors still fail the commit.

## Cost

If the first copy was lost and recreated by a slower writer, a media error on the second now undoes that
commit, as its corruption already did.

## Test

`test_media_error_on_the_second_copy_of_a_manifest_blocks_no_commit` in `tests/repository/test_scrub.py`
