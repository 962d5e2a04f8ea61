# Change lists and failed storage servers in the simulator

## Problem

A lost consumer caused a full rescan, a shard restored from a copy produced a wrong point, and one
failed storage server stopped every cut. ZFS birth times answer the first two on Lustre. The
simulator had nothing like them.

## Listing changes

Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Keep the previous snapshot, and list its overridden rows | Holds a snapshot for the whole outage. |
| Log one bitmap per cut | Grows with the outage, and needs a release protocol. |
| Scan all rows for a version | Costs the file count in every window. |
| A version in each row, and an index from version to rows in memory | Chosen. The row is the only durable state, and replaying the log rebuilds the index. |

A FID is in one bitmap only, so the index is bounded by the live rows. It describes the live table;
a snapshot's overridden rows correct it. Maintaining it took about 2% of a storage server's profile
under the lab workload.

A directory's inode used to be left alone if its times did not change. One batch has one time and
can straddle a cut, so that shortcut now also requires the current version.

## Omitting a server

Data versions are barrier generations, and a file's version is the maximum over its servers. An
omitted server misses generations. If a file had one stripe during the outage and later grew onto
that server, the new extents had a lower version than the backup's, and would not have been reported.

Treating every file that could grow onto the server as unavailable would make all files pending with
up to 8 servers. Instead the home server records the version at which a file became striped. For an
older base, the other servers report all that they have of it.

A restored shard would also have granted FID ranges a second time. Each start now skips 1,024
grants. Restoring one copy twice can still repeat them.
