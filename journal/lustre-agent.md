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
started the agent with 20 ms for the later runs. The host's load fell at the same time, so the gain
is not measured.

That restart failed one test: it ended the cut that a `sync` had requested, and a request advances
only one cut. The next was an hour away, so the request timed out.

## Runs of commit 979e8fd

The load test ran twice. The first run failed after one verified point: MDT0000 evicted the live
client when a lock callback timed out after 102 s, and the workload got ESHUTDOWN. I did not find the
cause. That guest still had a snapshot mounted from a test that I had killed after its window, the
first after an LFSCK, had run for six minutes. On new guests both tests passed: 2,225 operations, 12
consecutive points equal to their snapshots, and the last equal to the live tree.

`test_lustre.py`, the contract suite and a failback passed too. One contract test failed first,
because the failback's change log user kept the records that the test had cleared.
