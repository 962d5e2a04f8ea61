# Restore, mirror and verify on many hosts

## Problem

One host that writes 5 GB/s needs nine days for 4 PB. One process also listed every entry into
SQLite before the first write, which projects to hours at 2 billion files, and that listing could
not resume. `verify --against-source` kept one snapshot until it had read everything.

## How hosts find each other

Only the last option was built.

| Option | Objection |
|---|---|
| RPC between the hosts | After a disaster there may be only `--repository URL`: no certificates, no addresses, and firewalls between compute nodes. |
| Fixed shares by `SLURM_PROCID` | A lost host's share stays undone, and a mirror's steps need barriers. |
| No leader: each host claims tasks in storage | Every host must derive the same tasks, and every task needs a lease. The mirror's index has one writer anyway. |
| An elected leader, with messages as files or objects | Polling adds about 10 ms to a task. |

The leader runs the code of a single host, with a pool that also has remote workers, on the task
runner of replication. Failover is then the existing resumption from a checkpoint. Messages are typed
by the annotations of a fixed list of functions, because a pickle in the repository would let its
writers run code as root.

## A paused host

A host that resumes after its tasks were repeated would unlink a finished file, or patch a mirror
with old bytes. A POSIX file system has no fencing token.

| Option | Objection |
|---|---|
| Check the lease before each write | The pause can come between the check and the write. |
| Write in a private directory that the others rename away | It does not cover open descriptors or patches in place, and adds a cross-directory rename per file. |
| A POSIX timer that sends SIGKILL at the end of the lease | Chosen. It also kills a stopped process. It needs a parent that restarts the command, and a clock that runs during the pause. |

## Listing

| Option | Objection |
|---|---|
| Tasks by FID range, with paths from the parent index | No listing at all, but a subtree would cost a scan of every inode, and format 1 and damaged points would need a second path. Not built. |
| Each worker lists and writes its own directories | Files in directory order read a 128 KiB frame each. Not built. |
| Depth-first rounds, listed by workers and written in FID order | Chosen. Small files with one link are stored as one Arrow stream per task, not as rows. |

Files above 64 MiB and files with several links still wait for the last round, so a tree that has
no other files waits for its whole listing.

## What the campaign found

- The count of restored entries lacked the batched files. No unit test checked that number.
- `Path.mkdir(exist_ok=True)` raises if another host removes the directory just after the call. Four
  of about 100 runs ended a `verify` that way. In `DirectoryStore.create`, the same error would have
  been taken for an existing key.
- At a load average of 700, a host lost a worker while its own lease held, and ended with an error.
  The worker had probably missed its deadline. Such a host now restarts, at most five times.
- The first scenario spent most faults on the start of the command and on messages, and with fencing
  removed it passed ten runs. Faults now begin after a random number of tasks, and half of the hosts
  get them only at writes to the destination.
- A worker whose parent is killed while it starts prints a traceback of `multiprocessing`. The
  scenario now accepts exactly that one.
- The scenario first put all damaged chunks in one pack, so a checkpoint that lost findings passed.

After the fixes, 80 runs with 445 kills and pauses at 140 steps passed. With lost tasks counted as
done, 3 of 8 runs ended with a wrong tree. Without the timer, 3 of 11 did not end, probably because
a paused leader keeps its lock.

## The mirror's rate

Single runs with 8 workers on tmpfs, on the 32-core machine at a load average of 40 to 55:

| Work | Time | In the leader alone |
|---|---|---|
| First copy of 1 million files | 15.5 s | 9 s of inserts, beside the workers |
| Update by about 1 million changes: 333,000 entries written, 173,000 removed | 20.3 s | 10.5 s of planning, and 3 s of other work on the index |

So one mirror applied about 49,000 changes/s, and its limit is the index, which has one writer.
An update on tmpfs therefore cannot be 3.2 times as fast on four hosts. A destination whose calls
are round trips shifts the balance to the workers. Three changes followed, whose gain is not measured:

- The planner applies a page of entries with a few statements, in place of three per entry.
- Inserts have a conflict clause, which avoids SQLite's statement journal.
- Workers check and restrict the touched directories. The leader made all those calls.

At 2 billion files the index does not fit in memory, and each change to an old file reads random
pages. Removing that limit means planning from the held base point, with only directories in the index.

## Scaling

The only attempt ran at a load average of 50 to 150, with other work on the pinned cores. Among 30
million files, the first file took 8.2, 32.5, 18.6, 4.0, 2.6 and 2.4 s, in that order; among 2
million, 3.2 s twice. `verify` of those rows took 85 and 88 s on one host of two cores, and 55 s
on four. Restore and mirror gave no ratio: their input was older than a change of the `inodes` table.
