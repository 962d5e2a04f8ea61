# Coalescing appends

## Problem

An append of 200 bytes is one row and one chunk in that window's pack. Reading 10,000 of them took 561 to
625 ms, against 7 to 14 ms for the same 2 MB written at once.

## Design

Rows cannot merge while points between them are retained, which is an hour by default. So there are two
steps: move the chunks together at once, and merge the rows after pruning. For 5,000 logs with 128 appends
each, the repository held 1.216 times the appended bytes after the first step and 1.003 after the second.
Each step rewrote the data once.

Rewriting a whole block for each few appends would write 1 MiB per 2 KB. An extent therefore joins only
one that is 8 times as large, which allows at most five rewrites per step from 200 bytes to a full block.
The last block of a growing file keeps a few extents of each size. A full block with slices is not merged
whole, because 4 KiB overwrites would trigger that again and again.

## The point ID of a merged row

The first version kept the first row's ID, since no retained point can tell the difference. But a mirror
at a pruned point keeps the bytes of rows that are not newer than it, and would have missed the later
appends. The highest ID has its own trap: a reset on the first row would then hide older rows of other
blocks. The reset now stays behind as a tombstone with its own ID.

Rows merge only if no other run that overlaps their file has point IDs between theirs. The model test
merges random subsets of runs between a writer's lookup and its commit.
