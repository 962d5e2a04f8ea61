# Storage engine of the simulator

## Problem

The simulator must sustain 100,000 changes/s on 8 shards while the replicator reads its snapshots,
or it bounds every measurement. That is 80 µs of one core per change. A create is about two reads
and three writes, and each write can need a second one for a snapshot.

## Options

CPU time on one core of the development machine, 300,000 keys with 60-byte values, one run:

| Operation | Per second |
|---|---|
| RocksDB (`rocksdict`) put, batches of 1,000 | 268,000 |
| RocksDB get, sorted keys | 459,000 |
| RocksDB multi-get, sorted keys | 214,000 |
| `dict.get` | 6,300,000 |

The expectation was that multi-get would be the fast path for snapshot reads; it was slower than
single gets. At these rates RocksDB alone would take an estimated 25 µs per create. No RocksDB
version of the servers was built.

## Choice

Dictionaries of immutable rows, a write-ahead log and checkpoints. A snapshot is a dictionary of the
old values of the keys changed since, so it costs nothing to create. File data and change log
records are written once, as payloads of the write-ahead log, and one `fdatasync` (5 ms on the
development machine) covers a change and its record.

The cost is memory and restart time in proportion to the number of files. That is acceptable for 10
million files, and it does not affect the replicator.

## The cleaner

The first cleaner found the live bytes of each log segment by scanning all objects. The hot
checkpoint file turns over 170 MB/s at 40,000 changes/s, so the scan ran every few seconds: the
cleaner had 187 of 1,464 profile samples on a storage server, against 80 for applying client writes.
It now keeps a count of live bytes and a list of files per segment, and never scans.

The cleaner could delete a segment only after a checkpoint, whose interval grows with the number of
files. With 10 million files the data directories grew from 1.4 to 18 GB in 100 s of load. Cleaning
sooner would move the same small files again and again, because they land in segments that the hot
file fills with garbage. Large dead extents are now punched out in place, which needs no checkpoint
and moves nothing, and a snapshot pins only data written before it. In an 8-minute run at 40,000
changes/s with 10 million files, the directories then stayed between 5 and 8.4 GB.

## Data versions

Lustre sums per-object transaction numbers, which supports only a test for equality. To answer
"what changed since this version" for a striped file, one number must order the writes on all of its
servers. Each write is therefore tagged with the barrier generation of the latest snapshot, and the
file's version is the maximum.
