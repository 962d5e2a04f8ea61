# The Lustre agent

## Problem

Barriers, snapshots, registration and open files exist only on Lustre's servers, and records and
file data only on its clients. All figures below are from one emulated CPU.

## Decisions

**Clients have agents too.** Senders then need neither root nor Lustre modules. File data takes one
more TLS hop, which stays on one host if a sender runs beside the agent.

**Agents run the steps of `lctl snapshot_create` themselves.** That command needs a remote root
shell on every server, and inside the barrier it copies the configuration logs and queries each
dataset. The agent defers everything but `zfs snapshot` until after the thaw: 2.8 s from freeze to
thaw when idle. I meant to time both, but `lctl snapshot_create` failed in my guest and I did not
find the cause, so there is no comparison.

**The state store is a dataset in the MDT's pool.** Files in Lustre would be logged and frozen, and
a local directory would not follow a failover.

**FIDs in listings come from `d_ino`.** `name_to_handle_at` would cost a lookup per entry. The
mapping is exact below sequence 2^40; `check` and every inode read verify it.

**The current index is committed before it is reported.** With transaction groups held open, the
adapter reported 917, three more operations raised Lustre's index to 920, and the guest lost power.
It came back at 917, and different operations received 918 and 919.

## What running it showed

| Observation | Consequence |
|---|---|
| A script of mine died inside a barrier. After the timeout an MDT still could not mount: the MGS notices an expiry only when queried. A dead coordinator would have blocked a failover. | The MGS agent queries the barrier every 5 s. |
| An MDT remounted without a change log user went from index 891 to 0, and numbered its next user `cl1`. Publication would have been refused for good, and a reused ID can hide the gap. | The agent counts registrations, and each gets its own index range. |
| `umount --force` of a client takes 10 s, in a sleep loop. | The agent deactivates the imports and unmounts normally. |
| `lctl erase_lcfg` erases the logs and then exits with 2 if the MGS has no persistent parameters. `changelog_deregister` once reported ENOENT for a user that was then gone. | The agent checks the result, not the exit code. |

A restarted server mounts no snapshot, and a client would wait for it indefinitely while its agent
keeps sending heartbeats. So a read repeats the idempotent mount every 30 s. With two targets
unmounted, a read completed in 34 s.

## Review against Lustre's source

[Replicating migrations](lustre-migration.md) has the findings about records. The others:

| Finding | Evidence | Fix |
|---|---|---|
| `readdir` takes an unreadable stripe for an empty one (`stripe_dirent_load`), and only `close` reports it. `os.scandir` discards that result, so a listing would have deleted the stripe's entries from the backup. | Guest, `fail_loc=0x105`: no error | Read the entries through libc, and check `close`. |
| `fid2path` answers ERANGE beyond PATH_MAX. Any user could have stopped replication with a large file there. | Guest: ERANGE | Such a FID has no path. |
| With one OST or every client down, no target released its snapshot. | Code | Nodes that are down are skipped, and report their part later. |
| The backup site could not mount a snapshot, because that copied the configuration logs. | Code | The cut copies them after the thaw. |
| The coordinator sent all FIDs of a window in one request. | Code | 25,000 per request |
| Later pages of a listing did not repeat the mount, so they could wait forever. | Code | They do. |

A suspicion that was wrong: `lfs mirror split` does not update `trusted.fid` on the objects that it
moves, so I expected later writes to be attributed to the old file. Every write sets the attribute
again (`ofd_object_ff_update`), and the test passed on the old code.

## Emulation

On a busy host, a point took up to five minutes, and the guest spent 68% of its CPU in the kernel
while the agent answered polls. I suspected the RPC server's thread switch interval of 0.2 ms, and
started the agent with 20 ms for the later runs. The host's load fell at the same time, so those
runs do not measure the gain.

That restart failed one test: it ended the cut that a `sync` had requested, and a request advances
only one cut. The next was an hour away, so the request timed out.

I later alternated the interval within one agent process. Each point had 30 rewritten files, and its
time includes the restore and the comparison. Other jobs shared the host's two cores.

| | 0.2 ms | 5 ms, Python's default |
|---|---|---|
| Seconds per point | 62, 103, 85 | 49, 55, 77 |
| Agent's CPU seconds | 26, 52, 40 | 16, 20, 32 |
| Guest's context switches, thousands | 176, 221, 219 | 79, 85, 116 |
| Host's load average | 1.2, 8.2, 2.0 | 1.3, 3.6, 1.3 |
| Without emulation: 4 MiB replies beside a listing, MB/s | 293, 307, 400 | 318, 410, 372 |
| That listing of a local directory, thousand entries/s | 477, 488, 644 | 565, 723, 670 |

The host's load favored 5 ms in the second and third pair, so only the first compares the times
fairly. The short interval helps a server that receives large requests, which an agent does not, and
the last two rows show no loss without it. The agent now keeps the default.

## Runs of commit 979e8fd

The load test ran twice. The first run failed after one verified point: MDT0000 evicted the live
client when a lock callback timed out after 102 s, and the workload got ESHUTDOWN. The likely cause
is in [a separate entry](lustre-eviction.md). That guest still had a snapshot mounted from a test
that I had killed after its window, the first after an LFSCK, had run for six minutes. On new guests
both tests passed: 2,225 operations, 12 consecutive points equal to their snapshots, and the last
equal to the live tree.

`test_lustre.py`, the contract suite and a failback passed too. One contract test failed first,
because the failback's change log user kept the records that the test had cleared.

## Later runs

All used the unmodified agent. Each load test ran once, on a new guest, without batched statahead on
the live mount. None had an eviction.

| Commit | Tests | Result |
|---|---|---|
| 46c6780 | Load | Passed in 19 minutes, with 1,692 operations |
| 46c6780 | Contract | 9 passed; I stopped the run for the next commit. |
| 1cc4bb2 | Load | **Failed** after 2,154 operations. 12 points equaled their snapshots, but the last had mtime 0 for a directory, unlike the live tree: [a defect in the agent](lustre-stripe-attributes.md), whose reader was the same in 46c6780. |
| 1cc4bb2 | Contract, `test_lustre.py`, incomplete records | 24 passed; I stopped the run in the `lfs rm_entry` test, for the fix. |
| d5a506e | `test_lustre.py`, contract | 22 passed. The new test of a striped directory's times fails with the agent of 1cc4bb2: link count 1, mtime 0. |
| d5a506e | Load | **Failed** after 9 equal points: the harness could not decode a file name in an error message of `lfs migrate`. |
| 1fb260d | Load | Passed with that decoding fixed: 2,598 operations, 12 points, and no directory with a link count of 1 and times of 0. |
| 1fb260d | `lfs rm_entry` | Passed |

The six-minute window after an LFSCK is not explained, but nothing points to LFSCK. Its cut took 76 s
to become a plan, and polls timed out after 5 s. An earlier window of that run had taken 83 s for that
step, and four minutes in all, on a busy host. On a new guest, the window after the LFSCK took 54 s.

## What release 0.1 was tested with

The test system was one QEMU guest with one emulated CPU: four
MDTs, two OSTs, client mounts and one agent, with the sender and the receiver outside it. The MGS was
on MDT0000, or separate in the rows marked *. Its times say nothing about real hardware.

| Test | Result |
|---|---|
| The source contract suite, which CI runs on the simulator | Passes |
| 2,598 concurrent operations across MDTs with buffered writers, two migrations that each span three cuts, and two killed senders | 12 consecutive points restore equal to their mounted snapshots, and the last equals the live tree. Taking a cut, which includes the barrier: 2.8 to 13 s. Cut to publication: 31 to 74 s, or up to 288 s while other jobs used the host. |
| A stripe is looked up before its directory, after which Lustre reports times of 0 | The directory is read again, with its correct times |
| Each of the four cases of [incomplete records](../../docs/lustre.md#incomplete-records) | The points restore equal to their snapshots, without a full comparison |
| An MDT fails to read a stripe of a directory | The listing fails instead of omitting entries |
| `restore` of a simulator's point onto a client mount, then `failback --no-copy`, `sync` and `verify --against-source` with only the backup site's key | The first point of the new epoch equals the source and the last point of the old one |
| A write and a hole punch inside a barrier | No record; both files are found |
| Data flushed after the cut that followed its `close` * | Replicated by a window with no records |
| Backlog cap exceeded while a directory and a file were migrated * | The next point equals the live tree |
| Power loss during a window, with uncommitted records * | The window resumes from its snapshot; the next point equals the live tree, without a full comparison |
| An MDT and an OST of a snapshot unmounted before a read * | They are mounted again, and the read completes |
| A barrier timeout of 2 s that is too short | The first cut is discarded, and the timeout grows |
| An MDT restarted after a barrier that nobody thawed | It mounts, because the MGS agent makes Lustre notice the expiry |
| The change log user deregistered, then its MDT restarted | The next two points equal the live tree |

The load test sets `statahead_batch_max=0` on the live mount. One run with the default failed because
an MDT evicted the client. Its message matches the statahead deadlock in [its entry](lustre-eviction.md), but no
stacks were recorded.
