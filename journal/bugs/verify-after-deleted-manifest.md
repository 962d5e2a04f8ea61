# `verify` passed after the newest manifests were deleted

A contradiction that a model listed while collecting the promises, and reproduced in a test.

## Symptom

With both copies of the newest manifest deleted, or of the newest three, `verify` checked an older one and exited with 0. The documented exit code
for a lost newest manifest is 1.

## Cause

The newest manifest is the highest that a listing returns.

## Fix

The collector's ledger already has the last sequence number that a pass has read. If the chain ends before it, `verify` prints its findings for the
older manifest and exits with 1. `verify --repair` warns, and continues the chain at that number.

| Option | Why not |
|---|---|
| A pointer that each commit writes | One more write on the publication path, and a crash before it leaves the same gap. |
| Objects under `data/` with a higher ID | An interrupted `copy`, or a crash before a commit with a new FID set, leaves those too. |

## Cost and limit

One read of the ledger's state. If nothing was written after a manifest, its deletion gives exactly the repository from before its commit, which no
program can detect. Receivers that run after the deletion reuse the number. In both cases [the loss of one manifest undoes nothing that was
confirmed](lost-manifest-undid-publication.md), and senders report a lost point as a rollback.

With `-c`, `verify` now makes the senders' comparison too, and exits with 1 if the repository lacks a publication, promotion or failback that they have recorded
(`tests/regressions/test_verify_after_rollback.py`). It only warns if the source is unreachable, as after a disaster. The senders record no holds.

## Test

`test_deletion_of_the_newest_manifests_is_an_error_until_a_repair` in `tests/recovery/test_verify.py`. The limit has two expected failures in
`tests/known_issues/test_verify.py`. One shows that the deletion restores every byte of the repository from before a hold.

A model tester of this fix found that `--repair` called finished commands safe, although the deletion of two manifests had undone a hold. It now
advises checking each.
