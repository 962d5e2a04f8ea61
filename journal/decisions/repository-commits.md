# Commits, pins and clocks in the repository

## Problem

Publication, compaction, retention, collection and readers work on one repository from several
hosts. Any of them can be killed or paused for any time, and the store offers only create-if-absent.

## Protecting unfinished outputs

A compaction writes objects that no manifest names yet. A grace period by object age fails for a
paused process. A compaction therefore commits a claim first, and writes under that manifest's
sequence number, exactly as a plan does. The same claim keeps two receivers off the same runs, so no
key ranges are assigned to nodes and a dead receiver needs no failover. It costs two commits per merge.

The manifest that opened a plan is a root too. A window can reuse a chunk location from its base
while a repack moves that chunk. With this root removed on purpose, the collection tests fail.

## Pins

The starting design was: write the pin, check that the manifest is still the newest, and retry if
not. With several commits per second and a slow store, that can retry forever. This was reasoned, not
measured. A reader now writes an empty pin first, which suspends collection, and fills it in
afterwards. It never retries. A reader that dies between the two writes delays collection by 60 s.

## The retention clock

Wall clocks jump, so ages use a clock that each manifest carries and each process continues with its
monotonic clock. The first version took the maximum of the local value and the manifest's, on the
argument that such a clock never runs faster than real time.

That argument holds for the total and fails for an interval. The independent fault check saw a point
pruned after 10.5 s with a retention of 20 s. During an outage a restarted receiver resumed from the old
manifest, while a surviving one kept counting. A point from the first and the next point from the
second were then a whole outage apart. A process now also moves its clock back, to at most 2 s ahead
of each new manifest, and retention subtracts those 2 s.

## Other faults found

| Fault | Found by | Fix |
|---|---|---|
| A reader could show a manifest that was linked but not yet synced | Reading the code | Each reader syncs a new manifest once |
| A restore as root left a pin that the receivers could not read | Work on the deployment | Root gives new files to the repository's owner |
| A negative FID bound or an empty bitmap gave a traceback | Fuzzing manifests with valid checksums | Validation on decoding |
| S3 status 409 means that nothing was written, but the client reports it as "exists" | apache/arrow-rs-object-store, pull request 852 | Look at the object, and retry if it is absent |
| Run pages used a Roaring bitmap, which DuckDB cannot read | Writing the documented query | A string of flags |

After a lost reply from S3, comparing content cannot tell a writer's own object from an equal one of
another writer. Each create therefore carries a random ID in the object's metadata.
