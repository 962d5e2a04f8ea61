# Neighbors, MDT streams and call limits on Lustre

## Problem

[A reading of the sources](../measurements/lustre-at-scale.md) showed costs that the simulator lacked. All times below are from two cores of a
machine with 30 to 50% steal time, which an emulated Lustre guest often shared.

We wrote the adapter's fixes before the profile that should have measured them. The "before" run therefore uses the profile's keys to
imitate the old adapter, and is no run of the old commit.

## Unchanged neighbors

| Option | Verdict |
|---|---|
| Report only objects with a WRITE record | Loses truncations, which show only as the FREE record that every object has. |
| Compare with the previous snapshot | Exact, but it would retain all overwritten data, and no stream has the old dnodes. |
| A digest of every object | Exact, but learning all digests takes a full stream, and deletions of old files meet only unknown ones. |
| Version and ctime alone | Needs a margin for client clocks, within which all neighbors are reported. For a job that changes its recent files, that is all of them. |
| Digests of the recently changed objects, and version and ctime for the others | Chosen, and [later replaced](../bugs/lustre-filter-gaps.md) because of the gap below |

`ofd_attr_set` keeps the version unless it sets the size, so only a change of times needs the clock. Such a change also has a record, or is
compared again after the recheck index. It is missed only if the clock is over an hour behind **and** a cut separates the client's two requests.

The highest version in the base snapshot is no safe limit. A transaction gets its number when it stops (`tgt_last_rcvd_update`), and one in the open
group can stop before one in the group that is being closed. The limit is therefore that of the snapshot before the base.

The first version took that maximum over all reported objects. `mdd_xattrs_migrate_prep` copies `trusted.version`, though, so one symlink
renamed from an MDT with higher transaction numbers raised the limit, and left truncations to the clock. Only written regular files count now:
their version is from the target's own write. We found this in the source and reproduced it in the model, not on Lustre.

We found no simple way to remove the remaining dependence on clocks, which a request that waits for over an hour also meets:

| Option | Verdict |
|---|---|
| Only digests | Exact, but every scattered change or deletion of an old file reports its neighbors again. |
| Report objects whose mtime differs from their ctime | Misses `touch`, and reports every file that `rsync` or `tar` wrote. |
| Compare the files of all time records in the next window too | Reads them twice, and still misses a request that waits for two cuts. |

The history is in memory and keyed by the GUIDs in the streams, so a restart, a failover or a rollback only disables the filter until two streams after the next write.
Keeping it in the cursor would have avoided that for the version, at the price of trusting a number across a rollback.

| Check | Reported per changed file |
|---|---|
| Guest, on an OST and on Data-on-MDT: seven kinds of change and a deletion among 64 files, by digest and by version | 1.0; over 2.3 without the filter |
| A model of 3,200 dnodes: 30 scattered writes and 30 deletions | 1.0; its stream has 63 objects per write |

A sparse neighbor can still be reported, because ZFS resends holes without a birth time. The list of changed inodes for a window without
records is not filtered.

## The MDTs' streams

[An earlier entry](lustre-ranges.md) rejected write counters because anyone can reset them. A reset changes their `start_time`, though.

| Option | Verdict |
|---|---|
| A setting that the site has no Data-on-MDT | Any user can create such a file, and would silently lose writes. |
| Divide a stream among processes | `zfs send` cannot start at an object, so one process would still frame every record. Not built. |
| `md_stats` | A truncation is counted after its transaction, so a snapshot can have it before the counter does. |
| The requests that the service `mdt_io` has begun | Renames use that service too. |
| Its finished writes, truncations and `fallocate` calls, read once no request is active | Chosen |

We had assumed that `mdt_io` executes every `fallocate`. `osc_fallocate_base` selects its portal only since 2.17 (`84889a19d1`), and ZFS
punches holes since `bb2d6cf73b`. A hole from an older client therefore changed no counter. The state now has the counters of the service `mdt` too.
That service is never idle, so such a call is still missed if its thread stalls from its transaction until after the snapshot and the thaw.
Only mocks test this: the guest has no older client. [The request history](../bugs/lustre-filter-gaps.md) later closed that gap.

The state from before the base's barrier must equal that after the new snapshot. Our first version sent no request to a skipped MDT. Its agent then
answered "unknown" for the ranges, and an append to a large file with a Data-on-MDT component would have read all of it. The test on Lustre
allows 12 MiB, and would have passed; a test on mocks now covers it.

One core parses 91,000 to 96,000 MDT inodes per CPU second, against 51,000 to 55,000. OST objects stay at about 36,000 to 41,000, against 33,000 to 38,000.
A site that writes Data-on-MDT in every window is still limited to about 5,000 scattered changes per second and MDT.

## Transactions of a cut

`zfs snapshot -o` sets the two names, and the snapshot inherits the other properties. That removes two transaction groups in sequence from the mount:
that of MDT0000, and that of the slowest other target. We did not time it.

A `zfs program` could create the bookmark too. But an OST whose stream fails must not have the new bookmark, or the release of older ones would
destroy its base. The bookmark is created beside the mount anyway.

Clears got no thread of their own. If the next cut is due and the interval is under 30 s, the cycle already clears beside the next window. In
the runs below, it was idle for over 10 s after each clear. The destruction of a snapshot still precedes the next cut.

## The reader

Threads that pass the GIL between cores were the cost. A loop of a 0.5 ms sleep and one `fstat`:

| Threads | Free on two cores | On one core |
|---|---|---|
| 16 | 20 µs of CPU per round | 17 µs |
| 32 | 75 µs | 22 µs |
| 64 | 72 µs | 24 µs |

Each worker process now stays on one core, with 32 threads, and there are up to 24. Concurrent first requests could also create a pool each (nine in a
test), of which all but one were discarded. That failed one benchmark run, once a pool owned the queue of cores.

`benchmarks.agent --files 10000`, alternately: 615, 445 and 613 inodes/s before, and 3,374, 3,782 and 3,088 after. On two cores the old reader used no
worker process, so this overstates the gain on a large host. On 32 cores, `--files 60000` gave 44,533, 46,665 and 45,841 inodes/s. The old reader
was not run beside it; it had reached 9,600 to 15,000. Two runs with the default size hit our limit of 60 s and gave no figure.

Opening a file without the `O_PATH` lookup saved 2 of its 7 calls to the MDT in the guest. It would also open and close unlinked inodes on a read-only
target, which we did not want to risk.

## The interval

The minimum of 120 s became 25 s. A client resends a blocked request after 1 s, so a shorter barrier still costs it that, and 1 s is 4% of 25 s. The interval
is also at least twice the measured mount. Without that, cuts would follow each other directly, and walks, whose time is half of the interval, would
get a quarter of a cycle with a 1 s barrier and a 40 s mount. We did not measure that alternative.

`benchmarks.slow_cuts --rate 400 --files 5000 --shards 2 --storage-nodes 24 --nodes 1`, one run each. That is 1% of the lab's load and link, so it
shows the schedule and none of the limits on rates.

| Barrier; mount | Settings | Maximum age | Frozen |
|---|---|---|---|
| 1 s; 10 s | 120 s, no filter, MDT streams, 7 slots | 146 s | 0.8% |
| 1 s; 10 s | Present | 56 s | 4.3% in seven cuts |
| 5 s; 40 s | Present | 205 s | 4.4% in three cuts |

A first run of the second row, with 8 storage servers, gave 81 s. The simulator then listed changes only after the mount, which Lustre's streams do not need,
and the profile now has its own mount. Its cuts were also about 50 s apart, which we did not explain: we had kept no log, and slow first barriers are the suspect.

Both frozen shares exceed 4%. The runs are short, and begin just after the first cut, whose interval ignores its single barrier. No long run has checked the share.

One run of the second row at 40,000 changes/s (`--output-lifetime 300 --duration 200 --nodes 4 --storage-processes 8`, 32 cores) had an initial sync of 68 s,
and failed after 397 s with a refused connection to a simulated server. We kept only the end of its output, so the cause and the ages are unknown.

## A mount during the destruction

In the guest, a test destroyed a snapshot while its background mount was registering MDT0000. The MGS logged the erasure 28 ms before `mgs_target_reg`,
the configuration still existed, and `destroy_snapshot` failed. It now waits for the mount in its own process. A mount by another sender can still
cause that error, after which the snapshot stays listed and the caller retries.
