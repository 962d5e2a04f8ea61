# Faults found after release 0.2

Model reviews of 7b2cecb found these, except for those under [Pairs of features](#pairs-of-features). Each has a
regression test. Those of the first five sections were shown to fail without their fix by a model that did not write
them. Those of the rsync filters, the writer's token and the commands on partial points were not run against the old code.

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

## An inconsistent source

A shard that restarts from a copy can leave a name without an inode, or a directory with two names. Refusing
such a window would stop all protection for one entry, so points follow the source. The window counts the names of
the inodes that it has read, which costs nothing in proportion to the tree, and `status` names the paths. Every
recovery command then needed a rule: a dangling name is omitted, and a directory is written under one of its names.

The first fix for a mirror after a failback covered only a new epoch. An end-to-end test showed that a failback to the
same source keeps its FIDs. The mirror now finds renamed directories by inode number; a full comparison was rejected,
because its cost follows the tree.

## S3

Listings, reads and writes each had their own retries, and the library's timeout covered a whole transfer. One
function now retries every request, a listing resumes after its last key, and a download fails only without progress.

## Lustre and dead servers

With 100 of 110 storage servers paused, no point appeared in 100 s, and now one does after 22 s. With them killed, the
coordinator fell from 38% of a core and 118 threads to 10% and 26. The Lustre router had the same fault: 8,258 requests
for 110 agents.

An unverified copy of a released file is marked by bit 63 of `archive_version`, because 0.2 takes an unknown column for
corruption. None of the Lustre fixes has run on Lustre. That a rollback of shard 0 ends all exclusions has no test.

## Pairs of features

Every procedure now draws path rules, encryption, partial points and a shard restored from a copy. The first 70 runs
found five faults that no single feature shows.

| Seed | Fault | Fix |
|---|---|---|
| `upgrade` 7025 | Release 0.1 stored no boot IDs, so a shard's restart after its last cut left a name out of complete points. | The first window assumes a restart. |
| `adoption` 8003 | A rolled-back shard allocated the FID of a dangling name again. The name then had an inode, but stayed absent from complete points. | The position keeps the directories of dangling names, and a window that reads such an inode lists them. |
| `failback` 8002 | After `promote --partial`, a job deleted the older version of a pending file. The former primary kept the file. | The mirror's index records which pending names it had. |
| `failback` 8002, repeated | Those files were moved aside under the path that a job had given their directory. | They are moved before any rename. |
| `failback` 8000 | A file was moved aside under the wrong path too. We attribute that to a rename out of an excluded name, from reading; the seed passes since. | Such a file is moved before any rename. |

Afterwards the failed seeds passed, as did 36 runs from seed 8100 and 8 failbacks with partial points from seed 8400.
Only the last eight include the fourth fix. 203 faults in ten trials and 200 seeds of the simulation had no violation.

For a stopped storage server, the checker takes the set of pending files from the command's own report, so that
part is not independent.
