# Fault campaign after the overlap, slices, tiered compaction and the reload

Eight cores of a shared machine. Two trials ran at a time, most of them beside two scripts of low priority.
A trial of 20 faults has a limit of 310 s, and one of 10 faults 230 s. No limit was changed.

## Why trials with `--rare-paths` reached their limit

| Seed 47102, 20 faults | Beside | Result |
|---|---|---|
| Current code | Seed 47101, which passed | Limit reached after 19 faults |
| Without the five thresholds that slices added | Seed 47103, which passed in 299 s | Limit reached after 19 faults |
| Release 0.3 | Another trial | Limit reached after 20 faults |
| Current code | Nothing | Passed in 243 s, with 3.7 cores in use on average |

The cause is the load. Windows were published throughout, so nothing stalled. With at most six inodes per task, the nodes
spend 65 to 90 ms of CPU time on each inode. A slower window has more inodes, so on busy cores windows grow from 2 s to
10 s, and a trial waits for about two of them after most rounds. The merge step took 11 to 17 s of a trial.
The trial's own process uses 0.4 to 0.9 cores; in one profile, half of that sorted and filtered its history.

A wrong guess: the log attributes a fifth of the time to reduce tasks, but those start beside the inode tasks, which take it.

CPU time of senders and receivers per inode, without faults, in alternating runs of 25 s:

| Release 0.3 | Current code |
|---|---|
| 52, 64 and 56 ms | 57, 69 and 70 ms |

So a task has a fixed cost that is 7 to 25% higher. It was not attributed.

## New seeds

"Remote" is MinIO behind a proxy that adds 100 ms to each request.

| Seed | Options | Faults | Points checked of published | Result |
|---|---|---|---|---|
| 61001 | `--reload --workers 4` | 21 | 105 of 105 | Passed |
| 61002 | Remote, `--workers 4` | 20 | 18 of 25 | Passed |
| 61003 | `--lustre` | 21 | 38 of 38 | Passed |
| 61004 | Remote, `--reload --workers 4` | 22 | 20 of 39 | Limit reached, before `verify` |
| 61005 | | 21 | 39 of 39 | Passed |
| 61006 | `--rare-paths` | 20 | 26 of 26 | Limit reached, as above |
| 61007 | Remote, `--workers 4` | 20 | 26 of 42 | All checks passed, but the command took 377 s |
| 61008 | `--lustre --reload` | 22 | 68 of 68 | Passed |
| 61009 | `--reload` | 21 | 84 of 84 | Passed |
| 61011 | `--rare-paths` | 11 | 23 of 23 | Passed |
| 61012 | Remote, `--reload --workers 4` | 11 | 13 of 46 | Limit reached, before `verify` |
| 61013 | `--workers 4` | 22 | 51 of 51 | Passed |

No check of the history found a violation in any of them.

- On the remote store, the harness reads every run of a manifest in turn, which takes 2 to 13 s. Retention prunes points
  before it has read them. In 61012, two `sync` calls after new path rules took 31 and 37 s, while windows continued.
  No trial with `--reload` has reached its final checks on that store.
- 61007 probably outlasted its limit. The alarm raised a `TimeoutError`, which the RPC client reports as an unreachable
  server, so its caller retried. The alarm now has an exception of its own.
- Trials had at most two workers, and a receiver has a merge process from four on. No earlier trial had run one.

## Two tests that had failed once

- `test_primary_cannot_have_live_objects_collected_as_its_packs` publishes rows whose hashes do not match their packs.
  If the scrub samples one, it records damage and closes the open plan, which is right. A delay of 10 s before the
  publication reproduced the `StalePlanError`. The test now opens another plan if damage was recorded meanwhile.
- `test_source_server_is_added_and_retired` drained a new server under load. With 6 s before the drain, the retirement is refused
  with "oss2 is not empty (files: 70)", and the backup equals the source. The drain before the load hides no bug.
