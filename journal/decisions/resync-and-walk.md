# Resync and initial sync reuse the steady-state steps

## Flags are read by scan tasks, not frozen into the plan

The starting design put the flags into the plan, and planned again on a gap. That can livelock:
when the link returns, the backlog is at the cap and the load is still running, so folding keeps
clearing exactly the records that the new plan reads first. Each new plan would also discard the
finished tasks.

A scan task now reads its segment, and loads the flags for whatever part was cleared. Its result is
valid however it was obtained, so the coordinator knows nothing of flags. Folds are aligned to the
scan segments, so that each flag is read once. The price is that flags are never merged: their
total size grows with the length of the outage.

Folding was first meant to be dispatched by the coordinator. Every sender does it by itself
instead, because concurrent folds are safe and the cap then survives a failover without a gap.

## Replacing a directory's entries

Two options were considered: a range tombstone that hides a directory's older rows, or reading the
old entries. The second fell out of the merge for free: listing +1, base -1, same sum. It stores
only differences, and keeps the rule that each delete matches an entry, which compaction checks.

For file chunks the decision went the other way. At 3,300 to 4,800 random Parquet lookups per second
and core, looking up each deleted or rewritten small file would have limited catch-up to a fraction
of its target. A `resets_file` row hides all older chunks of its FID without a lookup.

## Knowing which directories a walk has listed

A directory that moves from the unvisited part of the tree into the visited part must still be
listed, so the walk needs to know what it has listed. A bitmap of listed directories would be
rewritten by every window, and would reach hundreds of megabytes at 2 billion files. Instead, a walk
writes a directory's inode row only when it lists it, and the row's point ID is the marker.

Working through lost-record histories on paper gave three further rules:

- Weights under a directory that is not listed yet are ignored. Otherwise an insert replaces a
  stale entry, and the stale inode is never found again and never deleted.
- A deleted directory is listed too, as empty, and the children that it loses become pending.
  Otherwise its subtree stays in the tables, unreachable.
- A second loss of records keeps the first walk's pending set, for the same reason. That was not
  enough, as the [fault campaign](../measurements/fault-checker.md) showed: an inode that was copied before its
  directory was listed is neither pending nor reachable. The new walk now also compares every inode
  written since the last recovery point.

`tests/sender/test_walk.py` compares the tables, not a restored tree, because a restore cannot see
unreachable rows.

A window walks several levels, until its budget is spent. With one level per window, a tree of
depth 500 would have needed 1,000 windows.
