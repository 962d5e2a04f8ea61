# A complete point did not list the files whose cached writes it lacked

**Symptom.** A file was written, closed and followed by `sync`. Its data was still in the client's cache, so it was empty in the point, and `restore` said nothing.

**Fix.** `Point.unflushed_fids` has the files that were open at the cut, and those with a record of a write within `write_back_seconds` before it. `restore` names
them. The coordinator delays the cut of a `sync` by that time plus an eighth, so the point has every file that was closed before the command.

Which records are that recent is decided by index. The coordinator reads each shard's index 16 times per write-back time, and a plan names the last sample that is old
enough. Without one, as after a failover, the whole window counts. Windows that are shorter carry their FIDs in the resume position, in at most five sets.

| Option | Why not |
|---|---|
| The time in each record, against the cut's | A shard whose clock is behind would lose files from the list. |
| That time against the shard's last record | An idle shard's last files would be listed for ever, also after a `sync`. |
| No stored set: `restore` compares each `ctime` with the cut | It depends on every client's clock, and on a `close` that updates the times. |
| Add them to `open_fids` | Windows and the detector of mass changes act on that set. |
| Wait in the `sync` command | A paused replication would be reported only after the wait. |

**Cost.** None while `write_back_seconds` is 0, the simulator's default. On Lustre, each `sync` takes 39 s longer, the coordinator calls each metadata server every 2 s,
and a point with over about 1,000 scattered such files has one more FID set, which a listing of the points reads. None of that was measured on Lustre.

A load of about 2,000 changes per second listed up to 16,700 files, in sets of up to 16 KB. For 40,000, synthetic sets of 217,000 FIDs and 445 KB were committed to a directory on tmpfs, in one run:

| | Without sets | With sets |
|---|---|---|
| Sets that a manifest refers to | 0 | 36 |
| Manifest | 23 KB | 30 KB |
| CPU time of a commit, median and maximum | 1.4, 3.7 ms | 25, 54 ms |
| CPU time of a first read | 7 ms | 62 ms |

Each commit serializes and hashes every set again. With a cut per second, the points of one hour would have 1.6 GB of sets, in two copies.

**Found by a model tester.** `--at`, `find`, `usage` and several scans of the receivers read the set of every point that they passed, one page after the other, and the page cache kept them.
Only `points --json` still does. A set also outlived a clock that was set back, and `sync` blamed its wait on a window.

That tester created files with 6 s of write-back while it killed senders, the receiver and metadata servers, with and without resync flags. All 3,187 times that a point had an empty
file, it listed that file.

**What remains.** On Lustre, no record shows an old file that is opened between the listing of open files and the barrier. Lustre's list of open files includes readers. A write-back can exceed the configured time. The records from before the first registration are unknown.

**Tests.** `tests/sender/test_write_back.py`, on the simulator.
