# Extents: sending only the changed bytes

## Problem

In 0.1 the unit was an aligned 1 MiB chunk, or a whole file up to 64 KiB. 5,000 logs that grew by
1 MB/s in all cost 727 MB/s.

## Proving an append

A source reports changes by record, so the range of an append starts before the old end of the file.
Making the simulator exact would have hidden that. The options were compared on paper, for 5,000
logs with one new extent each per window:

| Proof | Cost per window |
|---|---|
| The sender fetches the block's rows and hashes each | Up to 5,000 rows per file over the link |
| A hash of the block's prefix in its last row | The sender reads half a block per file, 2.5 GB, and the receiver searches `chunks`, which has 9 million such rows after an hour |
| The receiver hashes what it has stored | The same search, and reads from hundreds of packs |
| **A hash of the last 128 KiB record, in the `inodes` row** | 16 bytes each way in a lookup that happens anyway. The sender reads 320 MB. |

The last is the fast path, and the third serves every other case: the first append to a file,
sources without ranges, pending files, predecessors and copies. A pure append touches no old row.

## Overwrites

A 4 KiB overwrite splits a stored chunk. New hashes for the two remainders would mean reading the
whole chunk from the source, so a row can instead be a slice of its stored chunk. The receiver
splits the rows, so they never cross the link.

Coalescing merges a block's rows in a compaction that runs beside open plans. If a plan overwrote
only the second of two rows that were then merged, the two would overlap. So a writer that changes a
block writes all its rows again, which gives the same result in either order.

## Copies

The index has one row per file of 4 MiB or more. Its fingerprint samples the end of each of the
first four blocks. It omits the start, because a rewritten header would outdate it, and the end of
the file, because a copy in progress has none yet. Files that share their first 4 MiB collide; the
receiver prefers one of the same size among the newest 32. A file from format 1 is indexed when its
data next changes.

## Open files

0.1 compared every open file in every window, and stored the set in each point. The source's list of
changed objects already finds every write, so only files that are open and written are kept.

## Wrong bytes after a lost run

The short fault trial published four complete points with outdated bytes, after a campaign of 1,001
faults had passed. A lost run had held the tombstone of the extent 5,185 to 55,342, which then
overlapped the current one at 2,622 to 15,943. The file also changed in the window that rebuilt it, so
its block was compared as two ranges.

Clipping rows to ranges left the parts in the order of their rows. The current part of the second range
was therefore hashed alone, matched the source and was not sent. Both rows were then kept under one key.
The rows of that window had been collected; we derived this from those of its base, and a test
reproduces the wrong hashes. The parts are now sorted, so any overlap makes the whole range differ.
