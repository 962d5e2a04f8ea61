# Faults found after release 0.2

Model reviews of 7b2cecb found these. Each has a regression test, not yet run against that commit.

## Commits after a stale read

A receiver validated a publication only if its first manifest read showed the plan, and then committed
either way. The branch was meant for repeated requests, but a stale read took it too, and the commit
omitted the runs in `run_lists`. A request now returns or fails on that branch, and never commits.

Backfill had the same branch. Returning the stale state there would have been worse than the fault:
a job takes any reply with its ID as an acknowledgment, and would have dropped the batch. A manifest
older than the batch's ID is therefore an error.

## Opening a job twice

The pool can repeat `OpenBackfill`, and the repetition fenced the new job. Comparing the caller's
manifest number needs no stored field, but two coordinators that read the same manifest would then
share one job ID, and each would take the other's commit for its own. The job stores a random request
ID instead. The cost is that 0.2 refuses a manifest while such a job is open.

## Retention

One receiver with `keep_daily_seconds = 365` and similar settings reduced 304 points to 5. Refusing to
start would turn a typing error into an outage, so receivers apply the recorded policy, and can only
extend it. They compare each key by itself, because one edit can lengthen one and shorten another.

The receiver reports the difference itself. An alert that `status` derived from its own configuration
would miss the usual case, in which only one host has the wrong file.

Repaired damage protected every point until a complete one followed, which one unreadable file prevents
for good. Only a point up to the repair can hold the last intact copy, so only those are protected.

## Stalls

Windows and jobs shared one time of last progress. Each has its own now, and a hung window no longer
destroys the snapshot of a job that is advancing.

## Lustre properties

The agent ignored an error from `open` or from reading a file's properties, expecting the data read to
fail too. Such a file is now unreadable, and is retried. An error from the data version alone still
gives a random version, so that `fidsync exclude` can keep the attributes of a file with a lost object.
This was tested with mocks, not on Lustre.
