# A source that is restored from an older copy

## Problem

The first rule started a full comparison if a shard's index was below the published one. An
[independent check](../measurements/fault-checker.md) showed two wrong points: clients could pass that index before the
next cut, and the comparison kept the data of lost writes, because data versions repeat.

## Options

| Response | Result |
|---|---|
| Distrust data versions during the comparison | Not built. FIDs repeat too, possibly with another file type, and a window assumes that a created FID is not in the backup. |
| Stop until a new epoch begins | Chosen at first. It needs no change to the window, and the newest point keeps what the source lost. It sends all data again. |

| Detection | Result |
|---|---|
| A consumer position below the previous one | Not built. By reading, a crash of a Lustre server can undo a clear, and a false alarm costs an epoch. |
| The record at the published index differs | Not built. The backlog cap can fold that record first. |
| A count of cuts in each shard's state store | Chosen. It adds a durable write per shard to each cut, outside the barrier. |

Storage servers have no state store. The simulator's servers therefore remember the barriers of their
snapshots, and its adapter checks the previous one on all of them. Neither check has run on Lustre, and
their cost was not measured separately.

## Comparing only the server's share

A new epoch that [adopts](adoption.md) the old one sends little, but still reads 4 PB for one server of 400.

| Option | Outcome |
|---|---|
| A new epoch that trusts the data versions of the other servers | Not built. It walks 2 billion inodes. |
| Compare only what the backup recorded after the time of the copy | Not built. That time is unknown, and a copy need not be a snapshot. |
| Record the share as damage | Not built. Points would be reported as damaged, and an OST's share is no range of FIDs. |
| Stay in the epoch, and pass a cursor over the backup's FIDs | Chosen. With 8 servers of each kind it read 12.5% of the inodes, and for a storage server 12.5% of the bytes. |

The cursor alone is wrong. If a reused FID is appended to before its turn, the window trusts the changed ranges
of another file, and the cursor then finds equal attributes. So any window verifies an inode whose row
precedes the rollback. The same test sends each directory to the walk once.

What the tests found:

- The backup omits a name whose inode was lost. A later record for that name left an unmatched tombstone or, for a
  rename, an entry without an inode in a complete point. The procedure campaign showed a wrong entry count in 1
  of 24 runs. The position now keeps such FIDs, and a window whose records name one lists its directories.
- With cuts an hour apart, `sync` waited for the next scheduled cut after the comparison's first window. It now
  requests them.
- One run found wrong data, and the cause was in the simulator. A home server had lost a file's stripe mark, and
  after an extending truncation the client read a stale stripe that snapshots report as a hole.
- In one run, a sender did not start within 120 s, at a load average near 400, and logged nothing. The cause is unknown.
