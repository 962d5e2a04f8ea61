# Decisions

Each entry gives a design problem, the options with their numbers, and what failed.

## Replication

- [One open plan in the manifest, and no pipelining](window-structure.md)
- [The order-free merge against ordered replay](ordered-replay.md)
- [The cut interval against link bytes and barrier cost](cut-interval.md)
- [Resync and initial sync reuse the steady-state steps](resync-and-walk.md)
- [Partial points and backfill](partial-points.md)
- [Extents: sending only the changed bytes](extents.md)
- [Chunk size, and fixed against content-defined chunks](chunking.md)
- [Choosing a codec for each frame](codecs.md)
- [The duration of a window on the lab workload](window-latency.md)
- [Where a sender's time goes](sender-throughput.md)
- [Blocking TLS sockets against Flight, gRPC and asyncio](transport-comparison.md)
- [Streaming the window](streaming.md)
- [Controls that sustained slowness](feedback-loops.md)
- [Hung servers](hung-servers.md)
- [Adding and retiring source servers](server-changes.md)
- [A source that is restored from an older copy](source-rollback.md)
- [Point age under the fault of one node](failover.md)
- [Membership and one hedging rule](membership.md)
- [Packages that show the design](package-layout.md)
- [Few store requests in sequence](store-rounds.md)
- [Tracing](tracing.md)
- [One process per core, behind one address](workers.md)
- [Find and usage as scans of the tables](find-and-usage.md)
- [Resync flags resolve by FID](flags-by-fid.md)
- [Steps that grew with the repository](large-repository.md)
- [Restoring in stages, and from a remote store](restore-in-stages.md)
- [Verification by key range, and partial checks](verification.md)
- [A full walk is a pipeline, and the initial sync avoids lookups](walk-pipeline.md)
- [Range owners](range-owners.md)
- [Barriers and tasks on 400 storage servers](storage-fan-out.md)
- [Neighbors, MDT streams and call limits on Lustre](lustre-costs.md)
- [The size of packs for bulk data](pack-sizes.md)
- [Only the cut and the scan overlap the previous window](overlap.md)
- [A catch-up stays one window, whose steps are streamed](slices.md)
- [Barriers on 64 simulated shards](shard-relays.md)
- [A detector of mass changes that keeps up](detector-keeps-up.md)

## Repository

- [Commits, pins and clocks in the repository](repository-commits.md)
- [One leader and a cache at the backup site](backup-site.md)
- [Parquet runs against RocksDB](parquet-and-rocksdb.md)
- [Lookups of scattered old files](lookups.md)
- [Compaction and freeing space](compaction.md)
- [Coalescing appends](coalescing.md)
- [Garbage collection without a listing](garbage-collection.md)
- [Redundancy and the scrub](redundancy-and-scrub.md)
- [Encryption at rest](encryption.md)
- [MinIO and create-if-absent](minio-conditional-writes.md)
- [Moving a repository](seeding.md)
- [Hedged requests](hedged-requests.md)
- [Overwrites: patches, and lookup blocks without history](overwrites.md)
- [Monthly points end in UTC, and bandwidth periods name their time zone](calendar-periods.md)
- [Lookups without rounds to other hosts](lookup-rounds.md)
- [Runs are merged with others of their density](tiered-compaction.md)

## Recovery and monitoring

- [Restore and mirror](restore-and-mirror.md)
- [Restore, mirror and verify on many hosts](many-hosts.md)
- [Mounting a point](mount.md)
- [Failback](failback.md)
- [Failback by differences](failback-differences.md)
- [Resuming replication after a failback](adoption.md)
- [Status without a monitoring server](status-and-alerts.md)
- [Estimating the time left](sync-estimate.md)
- [Detecting mass deletion and overwriting](mass-changes.md)
- [Speed of the mount](mount-speed.md)
- [Events as objects outside the manifest](events.md)
- [A mirror's age comes from a record that changes only with its point](mirror-monitoring.md)
- [Rolling upgrades: one version number, finalized in the repository](rolling-upgrades.md)
- [The exact age of datasets](datasets.md)
- [Each node reloads the file on its own host](reload.md)

## Lustre

- [The Lustre agent](lustre-agent.md)
- [Cuts that do not harm Lustre](lustre-cuts.md)
- [A client eviction in the Lustre load test](lustre-eviction.md)
- [Replicating migrations](lustre-migration.md)
- [Layouts, project IDs and flags](lustre-properties.md)
- [Changed ranges, and files without readable data, on Lustre](lustre-ranges.md)
- [Striped directories with a modification time of 0](lustre-stripe-attributes.md)
- [Finding the writes that Lustre does not log](lustre-unlogged-writes.md)

## Simulator and workloads

- [Change lists and failed storage servers in the simulator](simulator-change-lists.md)
- [Threads or an event loop in the simulator's servers](simulator-event-loop.md)
- [Storage engine of the simulator](simulator-storage.md)
- [Cross-shard operations and the barrier in the simulator](simulator-transactions.md)
- [The load generator and trace replay](load-generator.md)
- [The lab workload, and the simulator under it](lab-workload.md)
- [The local cluster and its link](local-cluster.md)
- [A computed base below the simulator's tables](simulator-base.md)
