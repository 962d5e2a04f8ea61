# Streaming the window

## Problem

In release 0.2 the link carried no large file before a window's last inode task had ended, and senders read the
tail of every growing log. The lab's backlog after 30 s took three times the link's minimum.

## Roofline

A window of 1 s has 277 MB, which is 0.22 s of the link. The cut, the plan, the scan and the publication are
0.3 s in sequence. A window could therefore take about 0.6 s, and the p99 age could be 1.6 s.

## Changes

One verified run each, in this order, of the lab workload at 30,000 changes/s with 1 million files, 10 senders and
8 receivers. The machine was noisy, so only the cores are reliable. The first three changes were to be timed separately,
but those results were lost with their machine.

| Change | p99 age (s) | Cores of senders; receivers | Kept |
|---|---|---|---|
| The source hashes tails; spans are sent beside inode tasks; [one admission queue](feedback-loops.md) | 2.79 | 4.0; 5.2 | Yes |
| The allocators keep freed memory | 3.05 | No gain | No |
| Polars' in-memory engine for small queries | | 3.7; 4.7 | Yes |
| Open files share the tasks of other inodes: the inode step fell from 634 to 566 ms | | | Yes |
| Chunk tasks of at least 24 MiB | 2.35 | 2.9; 4.0 | Yes |

| Other changes | Before | After |
|---|---|---|
| A job commits beside its tasks | Tasks waited 0.5–0.8 s for each commit | None waits |
| Task results are saved in the background | A catch-up stalled for 430 ms | No stall |
| Paths are read beside the inodes, with path rules | They cost 32% of the catch-up rate in 0.2 | 14%; the other changes are included |

## What limits it now

Of the senders' CPU time, the kernel has 29%, Python 28%, Polars 13% and libcrypto 8%. Over half of the kernel's part is
context switches: threads pass the GIL after each TLS record and each small query.

| Remedy | State |
|---|---|
| Flight for bulk data | Not built. Senders lose their time in reads from the source, and agents must run without PyArrow. |
| Single-threaded worker processes | Not built. [One task per sender](sender-throughput.md) saved 28% of the CPU time and lost 9% of the rate. |
| Overlapping windows | Not built, although the age is still missed |

## The independent check

Another model made the simulation run chunk tasks beside inode tasks and job commits. 85 seeds had no violation, and the
checker reported four planted bugs. It found three scheduling defects, which were fixed: chunk tasks took all slots when most
senders were down; new spans could spend the budget before a pending priority file was queued; and a task boundary
caused a needless lookup.

## The lab trial with seed 35000 still fails

Four attempts on machines with 64 GB ended for lack of memory: the trial keeps the source, the repository and every deleted
object in it. In the best one, the pending files fell from 35,893 to 2,416 in the 35 s after the faults. The machine then
began to swap, and the trial violated `recovery`. Its four senders sent 300 to 400 MB/s, little more than the load writes.
None reached the final `verify`. It needs about 100 GB.

At 20,000 changes/s the same seed violated `recovery` once, without a lack of memory, and then took about 80 s to a complete point.
Jobs and windows alternated: a window beside a job defers files, so the next has twice the data and opens another job. That window may
now continue for its whole delay, instead of half. The next run passed, and recovered in 12 s. These are single runs, whose faults differed.
That run extended every window with pending files. With only the window after a job extended, one run gave no result within 220 s.

## A false violation

In the campaign from seed 51000, trial 51009 reported that `status` was `ok` while the newest point was damaged. A backfill job had
completed an intact point 130 ms before that reply. The checker compared it with a listing that had begun before the call and was
recorded after it. It now skips such a listing if a newer complete point was submitted before the reply, and judges every reply instead
of the last between two listings. My first correction skipped all such listings, which another model found too weak.
