# Finding the writes that Lustre does not log

## Problem

Lustre logs no writes, and CLOSE is not a reliable substitute. Cached data reaches the OST after
CLOSE, and a file that is opened, written and closed inside a barrier has no record at all. Nothing
would ever mark such a file dirty again.

## Options

`experiments/ost_access_log.py` changes files on one OST and asks both methods. Lustre 2.18.0,
OpenZFS 2.2.12, one emulated CPU, an access log of 63 entries:

| Change | Files | Access log found | `zfs send -i` found | Unchanged files also reported |
|---|---|---|---|---|
| Write | 1 | 1 | 1 | 16 |
| Writes | 50 | 50 | 50 | 29 (11 in an earlier run) |
| Truncate | 1 | **0** | 1 | 16 |
| Punch a hole | 1 | **0** | 1 | 16 |
| Set times | 1 | **0** | 1 | 16 |
| Overflow | 100 | **63** | 100 | 0 |
| Write after an OST restart | 1 | **0** | 1 | 16 |

**OST access log**, the first plan. An overflow drops the newest entries and counts them in
`_lali_drop_count` (37), a field that the header reserves for debugging. An unmount sets
`_lali_is_closed`, and the remounted OST has `access_log_size=0`. The buffer belongs to the open
descriptor, so an agent restart loses entries too. All of that is detectable. The blind spots are
not: only bulk writes are logged, so a hole punched inside a barrier appears in neither log. The
header also says that filtering by MDT is off by default, but the code defaults to MDT0000.

**`zfs diff`**, the planned recovery after an overflow. It refuses an OST: "Cannot diff an unmounted
snapshot". It would also need the previous snapshot to be kept, with all overwritten data.

**`zfs send -i` from a bookmark.** The stream has the bonus buffer of every object in a changed
dnode block, and that buffer has `trusted.fid`, the FID of the file. It took 0.3 to 0.6 s per case.

## Choice

The stream, for every window. It needs no state in the agent, so there is no overflow, no restart
case and no rarely used recovery path. An end-to-end run published a late write-back and a write
inside a barrier in a window with no records; neither file was in the carried set. OPEN records
became unnecessary too.

It costs a local read of the changed blocks. Data that crosses a 10 Gb/s link is at most 3 MB/s per
server at 400 servers; a file rewritten with the same content adds to that.

The neighbours are the larger cost: scattered changes multiply the attribute reads by about 17.
Filtering by WRITE records would lose truncations, and filtering by `trusted.version` would lose
time changes, so they stay. Measure this first on a large system.

## A wrong lead

In the first run, the stream also missed the write after the restart. The write had not happened: a
client on a server node is evicted by the restart and discards its dirty pages, and `sync` reports
nothing. With `fsync`, the write fails with EIO, and the stream finds the repeated one.
