# Cuts that do not harm Lustre

A reading of Lustre's and OpenZFS's source suggested that release 0.1 harms the servers in five ways, and
that 400 OSTs imply a barrier of 3 to 5 s and a mount of up to 40 s. All observations are from an emulated
guest with Lustre 2.18.0 and OpenZFS 2.2.12.

## Harm

| Problem | In the guest | Choice |
|---|---|---|
| A mounted snapshot blocks `zpool export` | `pool is busy` after the target's `umount` | The agent polls `/proc/mounts` and releases the pool. That races with a cluster manager, so `fidsync detach` does the same synchronously, under a file lock. |
| Each snapshot name leaves a file on the MGS | A new file in `NIDTBL_VERSIONS` per name | 16 slots. MDT0000 is mounted first and unmounted last, so it is the slot's lock. Evicting the older snapshot of a slot could have mixed the targets of two. |
| `erase_lcfg` opens target registration for an hour | The console says so | Restore `allow_register`. It is open for the rest of the command, 0.1 to 4 s under emulation. `llog_remove` would avoid that, but appears to leave a stale target list in the MGS's memory; not tried. |
| Each poll of the log commits a transaction group | | Only a read of uncommitted records commits. A restart makes the next window one without records anyway. |
| Failed barriers can freeze a third of the time | | A token bucket with 15 minutes of the allowed share. Charging each failure directly would delay the point after one 2 s failure by 200 s. |

A snapshot target that is mounted again after a failover evicts the client, so the waiting read failed with
EIO and the file looked unreadable. Such a read is now repeated once.

## A stopped OST

`osp_sync` waits for an OST's queue of destroys unless the import is inactive, and a disconnected import is
still active. One unlink after the OST has stopped therefore makes every barrier time out.

Our first version deactivated the import for each barrier. Points continued, but the OST's recovery then did
not complete: an invalidated import reconnects without replaying, so the OST reported `0 recovered, 2 in
progress` and counted down its 5 minutes. Without deactivation, recovery took 1 s. That would have prolonged
every ordinary failover.

An OST is now deactivated only after `failover_timeout_seconds`, and only if its queue is not empty. Until
then no barrier is attempted, so there are no points for up to 10 minutes. After a longer outage the recovery
still lasts until its timeout, as it would after an administrator's deactivation.

## The interval

| Option, for a 5 s barrier and a 40 s mount | Interval | Frozen share | Age before the window's own time |
|---|---|---|---|
| 1%, as in 0.1 | 550 s | 0.9% | 595 s |
| 4%, and at least 120 s: chosen | 138 s | 3.6% | 183 s |
| 4% alone, with a 1 s barrier | 28 s | 3.6% | Needlessly low; the minimum keeps it at 0.8% |

The mount starts at the thaw, beside the send streams and the scan, on all clients. Tasks of one sender share
it; each used to call every target. We found no mount option that avoids the MGS's synchronous commit per
target, so the mount itself is not shorter. Reading data from the send streams would remove it, but needs a
second implementation of Lustre's on-disk metadata.

`benchmarks.slow_cuts` ran four times. Two runs gave a p99 age of 220 and 217 s, frozen for 3.5 and 3.6%. The
first two gave no result, on a machine that other jobs had overloaded. In one, the kernel killed 100 of the
storage servers for lack of memory. In the other, clients stalled for 95 s and 532 of their operations failed.

## The barrier

The barrier visits the OSTs' queues in turn, and each waits for its own commit. The agent drains them before
the barrier, and flushes them in parallel during it. We did not measure the two separately.
`experiments/lustre_barrier.py` alternated five barriers of each kind under unlinks, with 16 OSTs:

| `barrier_freeze` | Commits of the MDT | Seconds |
|---|---|---|
| Plain | 24, 23, 21, 24, 24 | 0.26, 0.38, 0.61, 0.31, 0.34 |
| Drained and flushed | 6, 14, 7, 9, 8 | 0.08, 0.20, 0.08, 0.11, 0.17 |

## The guest runs of release 0.2

44 tests passed on a953d22, in six new guests, and the two failback tests on bfecae6. Only 00fecd1 changed the
source afterwards. The agent had only the packages of `deploy/agent-requirements.txt`. Besides the two defects
above, the earlier runs found errors in the tests and their harness:

| Error | Correction |
|---|---|
| The guest's command server ignored SIGCHLD, so every set-up command seemed to succeed. An expected `pool is busy` revealed it. | The signal is reset. All results above are from after that. |
| Nanoseconds were expected after a failback. | Lustre stores whole seconds. |
| An MDT's restart was expected to log `records were lost`. | It is silent by design; the test compares boot IDs. |
| The contract test did not expect the attribute with the layout. | It ignores that attribute. |
| The rollback test inherited a paused state store, and then hung in set-up, probably while cancelling the locks of a snapshot whose OST was unmounted. | One deployment; only the live mount's locks |

## Intermittent failures

A repetition at 2bd7408, on a busier host, failed three tests that had passed. We did not repeat them again.

| Test | Failure | Suspected cause, not confirmed |
|---|---|---|
| Overwrite of an open file | The restored mtime was 1 s older than the live one. That window also read 21 MB, against a bound of 12.6. | The test compares with the live tree, where the writer's client has its own time. For the bytes, a mirrored file may have been read in full. |
| Holes, truncations and new layouts | `lfs mirror resync` found the file busy. | The previous test had left it open. |
| Added OST | `lfs setstripe -o` refused the new index. | The MDT had not connected to it yet. |

The tests were corrected later, from Lustre's source; none of the failures was reproduced.

| Test | Cause, by reading | Correction |
|---|---|---|
| The mtime | `osc_io_write_start` puts the client's time into its cached attributes, which no server need have stored. Eight writes just before a full second did not show it. | While files are open, the expected mtimes are those of the snapshot. All else is still compared with the live tree. |
| The 21 MB | Unknown. It concerns only cost. | None; the bound is unchanged. |
| The busy file | The previous test closed its descriptors only on success. | It always closes them. |
| The added OST | The test waited for the connections that existed, and the MDT's did not yet. | It repeats `setstripe` for up to 200 s. |

With the corrected tests, the whole suite passed once on Lustre 2.18.0, in eight guests of three emulated CPUs each, without any
change to the polling. The overwrite test kept within its bound, so its one read of 21 MB stays unexplained.
