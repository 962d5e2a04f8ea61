# A source that is restored from an older copy

## Problem

The first rule started a full comparison if a shard's index was below the published one. An
[independent check](fault-checker.md) showed two wrong points: clients could pass that index before the
next cut, and the comparison kept the data of lost writes, because data versions repeat.

## Options

| Response | Result |
|---|---|
| Distrust data versions during the comparison | Not built. FIDs repeat too, possibly with another file type, and a window assumes that a created FID is not in the backup. |
| Stop until a new epoch begins | Chosen. It needs no change to the window, and the newest point keeps what the source lost. It sends all data again. |

| Detection | Result |
|---|---|
| A consumer position below the previous one | Not built. By reading, a crash of a Lustre server can undo a clear, and a false alarm costs an epoch. |
| The record at the published index differs | Not built. The backlog cap can fold that record first. |
| A count of cuts in each shard's state store | Chosen. It adds a durable write per shard to each cut, outside the barrier. |

Storage servers have no state store. The simulator's servers therefore remember the barriers of their
snapshots, and its adapter checks the previous one on all of them. Neither check has run on Lustre, and
their cost was not measured separately.
