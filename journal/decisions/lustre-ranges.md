# Changed ranges, and files without readable data, on Lustre

## Problem

Release 0.1 read a changed file in full in every window: 559,000 bytes per byte appended to an 8 GiB
file. A released, encrypted or Data-on-MDT file stopped complete points.

## Where the ranges live

| Option | Verdict |
|---|---|
| Map each record to file offsets on the storage server, through `trusted.fid`, and put the ranges in the plan | The plan would grow with the changed objects and their 31 neighbours. The FREE record from an object's end to infinity needs the file's size, which that server lacks. Old objects have no layout fields. |
| Keep the intervals by object in the agent's memory, and let each inode task ask for its files | Chosen. Messages are bounded by the task, and the layout comes from the MDT. A restarted agent answers "unknown", which costs one full read of the changed files. |

A backfill job needs nothing from the agents, because the window stores the mapped ranges as `pending` rows.

Ranges hold only between consecutive cuts and for the same objects. We first wanted to put a digest of
the objects into `data_version`. Splitting 63 bits between two hashes would have left about one missed
change in three years at the lab's rate, so `layout_id` is a column of its own. As a last guard, a file
whose version changed although none of its objects is in a stream is read in full.

Reads use `O_DIRECT`. Readahead could otherwise fetch many unchanged records after each changed one.

## Released files

A release destroys the objects, so no stream can show whether the file was written just before. Equal
size and mtime would accept a rewrite that preserved both, and reject a `touch`. The row therefore has
Lustre's own data version, which HSM also records for the archived copy. Rows of format 1 lack it, and
fall back to size, mtime and the absence of a write record.

A site can have 100 million released files. A set of their FIDs in each point would cost in proportion
to that, so the reason is a column, and the position has only a count per reason. While a count is
positive, every changed FID is looked up.

## Data-on-MDT

Each cut reads the MDTs' streams too. We considered skipping them while the MDT's write counters stand
still, but anyone can reset those. The cost is one pass over the changed inodes and their neighbours.

## Lustre 2.15

Its records name a stripe as the parent. The migration logic already handled that correctly, by listing
the whole directory in every window. The reduce step now substitutes the directory's FID instead. A
stripe that was deleted within the window cannot be resolved, and still causes a comparison of the
inodes in the MDTs' streams.
