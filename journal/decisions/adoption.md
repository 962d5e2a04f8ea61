# Resuming replication after a failback

## Problem

Every failback began an epoch with empty tables. After a failover that changed 7 bytes, the whole file
system was sent and stored again: 41 days and 4 PB at the lab.

## The former primary

Its FIDs and logs are valid, and the failback writes through a client, so its changes are logged like any
others. Lifting the promotion is therefore enough. A new epoch number with inherited tables was rejected:
runs, damage records and compaction all assume one epoch per run.

## Another source

| Option | Outcome |
|---|---|
| Translate the old tables with the copier's map of FIDs | Rejected. rsync gives no map, and a map proves nothing about the bytes that arrived. |
| Trust equal sizes and times | Rejected. The test changes 7 bytes and keeps both. |
| A global index from hash to chunk | Not built. It has 4 billion random keys at the lab, and would be needed once. |
| Carry pairs of directories in the walk's state | Not built. Backfill jobs copy most of the data, and have no walk. |
| Send the ancestor links of each chunk task, and resolve them in the old point | Chosen. It has no state, so it needs no recovery. The result is an ordinary predecessor hint, which the existing hash check proves. |

Small files take the chunk task's path during adoption, which is slower than replacing them whole. For
100,000 files of 4 KiB, the first complete point took 8.7 s against 3.7 s for an initial sync over an idle
10 Gb/s link, and moved 10 MB against 412 MB (one run, on a loaded host). Hashes and rows travel to the
sender and the rows back, so four fifths of those bytes flow toward the primary.

The receiver still reads each block before it is shared. Skipping that would halve the reads, but this is
the last moment at which a damaged pack is certain to have a good copy at the source.

## Preloading

Pairing by path alone had two gaps. Data written at the backup site crossed the link twice, and the small files
of a renamed directory found no partner. Publishing the backup site's tree as a point would fix both, but such
a point equals no source, and needs invented FIDs. The failback now writes hints, keyed by the new FIDs,
into tables of epoch 0. Compaction, the scrub and the collector treat them as any other runs, and a stale or lost hint
costs only bytes.

## Queries

No map of FIDs is stored, so `diff` and the mirror pair two points by path, and compare their chunk rows.
Equal rows are not required: coalescing divides the same bytes differently in each epoch, so blocks whose rows
differ are read. For 100,000 files, `diff` took 3.8 s.

## What remains slow

A million files of 1 KiB took 121 s against 11 s for an initial sync, in one run on an overloaded host. It was not
profiled. The suspects are the `pending` rows and the backfill job that files beyond a window's budget pass through,
and three lookups per task. At that rate, 2 billion files take 3 days with four senders. The next step is one
request from the inode task, with the hashes, for which the receiver writes the rows itself.
