# Only the cut and the scan overlap the previous window

## Problem

A window ran alone: cut, scan, inode tasks, chunk tasks, publication. [On separate machines](../measurements/faults-at-full-size.md), 1.0 of its 5.2 s passed before the first inode task, and 0.2 to 0.4 s
after the last chunk task. The senders and the link were idle for both. While windows follow each other without a pause, the age peaks at two of them.

## What any overlap can gain

The age peaks at the interval between two cuts plus one window. An overlap shortens only the interval, and the freeze budget sets its minimum: 110 times the barrier.
On separate machines that minimum was 5.0 s in a run whose cuts were 5.3 s apart, and 6.2 s in one with 6.9 s. So even a perfect overlap gains 0.3 to 0.7 s there, and nothing once lookups are faster.
It matters on one machine, where a barrier takes 10 to 15 ms.

## Options

| Option | Hides | Needs |
|---|---|---|
| **A. The scan starts at the thaw** | The scan, behind the list of unlogged changes. It shortens the window itself. | A scan that stores nothing |
| **B. The next cut and scan run beside the publication** | The publication, and the destruction of the snapshot | A: the position is final by then, and nothing reads the base |
| C. They start beside the last chunk tasks | At most the rest of the cut and the scan | A prediction of the window's end. A cut that is too early waits, which adds to the age. |
| D. The next window also reads inodes and uploads created files | Up to its inode phase | A second reserved ID, two roots for the collector, a base that is a manifest plus unpublished runs, and inode tasks in two halves |

A and B were built, and C and D were not. D changes the manifest's rules for the gain above, and its uploads would compete with those of the previous window, which already
use what the senders' machines can carry: about 650 MB/s, in a catch-up as in an ordinary window.

## Rules that B needs

- A shard counts its cuts, so that the next cut detects a rollback. A cut against an unpublished one would advance that count and note the finding against the wrong cut.
  If the publication then failed, the rollback would be missed. A restored shard has restarted, so B refuses to cut after a restart.
- A `sync` request remembers one cut. Assigning it the overlapped cut would forget the one that it waits for, so B assigns none, and is skipped while a request waits.
- The previous snapshot is destroyed beside the next window. That lists all snapshots, so B is skipped while it runs.
- A publication can wait for the link for minutes. Its overlapped cut is then discarded, because a small old window would delay the catch-up.

## What went wrong

- The deterministic simulation hung: its executor stepped all background calls from within one, the early scan.
- Scripts that change files and then run one cycle could get the window of an overlapped cut, which precedes their changes. They now finish that window first.

## A stall must not end in a partial point

The same run showed a larger cost than the idle second. One read of a stored range hung for 6 s, and its tasks returned 86 MB of 1.5 GB after the budget. That rest needed 0.15 s.
Instead the window was partial, a job started, the next window deferred the job's files, and the age reached 24 s. A window now gets a second budget, once, if most of its data is sent and the rest is short
at the previous window's rate.

[The measurements](../measurements/window-step-7.md) have the gain of A and B.
