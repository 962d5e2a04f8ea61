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
