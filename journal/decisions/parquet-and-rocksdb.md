# Parquet runs against RocksDB

## Problem

The backup stores tens of thousands of inode versions per second and must keep those that retained
points need. Sorted Parquet runs need this project's own compaction; RocksDB brings its own.

## Method

`POLARS_MAX_THREADS=1 python -m experiments.rocksdb_tables --windows 250` writes 10 million inode rows
in durable windows of 40,000, with compaction, then reads them through empty caches and checks every
answer. Rewritten and looked-up FIDs have log-uniform age. The Parquet side is the product's
repository, manifests included. RocksDB has default options, zstd, sorted batches and the point ID in
its keys. Three alternating runs on a 32-core AMD EPYC machine that other work shared.

## Results

| | Parquet runs | RocksDB |
|---|---|---|
| Write and compact, rows per CPU-second | 371,000-375,000 | 303,000-315,000 |
| Bytes written per row | 54 | 119 |
| Bytes stored per row | 17 | 16 |
| Scan, rows per CPU-second | 2.0-2.3 million | 0.57-0.65 million |
| Single lookups per CPU-second | 180-270 | 22,000 |
| Batched lookups per CPU-second | 4,200-5,600 | 79,000-105,000 |

A trial with three windows was misleading. Before any compaction, Parquet wrote 2 to 2.5 times as fast
as RocksDB and also won the batched lookups, at over 500,000 per CPU-second. At full size the write
advantage is 20%, and RocksDB wins lookups by a factor of 14 to 120.

## Choice: Parquet runs

Speed does not decide it. A RocksDB directory belongs to one process on a POSIX file system, so each
receiver would own state that needs failover, S3 could not hold it, and a point would need a commit
across databases. A run is an immutable object that a sender encodes, any receiver stores and one
manifest commits. Restore and verify scan, which Parquet does 3.5 times as fast.

## What the choice costs

A lookup that misses the cache decodes whole row groups, about 4 ms of CPU time here. Replication must
therefore avoid lookups for created, deleted and small rewritten files, and random access through
`mount` is slow until the cache is warm.
