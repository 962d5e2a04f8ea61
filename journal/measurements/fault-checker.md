# An independent check of the promises

## Problem

`verify --against-source` compares a point with the simulator's snapshot, so it passes if the
snapshot is wrong, and it says nothing about clears, fsyncs or older points. The check had to judge
every point from what clients sent. It was written by a model that wrote none of the product code.

## Decisions

**One sequential client per set of names.** Checking linearizability of arbitrary concurrent renames
needs a search. With disjoint names in shared directories, each client has one known sequence of
states, and a point must match all clients at one moment. That is an intersection of intervals. The
cost: two clients never race on one name. The background load does, and only `verify` checks that.

**Two kinds of power loss.** An ext4 volume that is shut down without a journal flush is real, but
any fsync there commits all directory entries, so it cannot expose a missing directory fsync. The
repository therefore has a POSIX model, fed by the receivers' system calls. The model also checks
every acknowledgement, without needing a power loss at the right moment. Simulator servers append
in place, so they get the real volumes.

**Partitions hold bytes instead of dropping connections.** A request then arrives after its caller
has given up and another coordinator has moved on.

**Steps are discovered.** Probes make a step of every request, store call, fsync and log event,
about 220 in all. Choosing at random, nine trials of 20 faults hit 57 of them, so parallel trials now
divide the steps among themselves.

## Product bugs found

| Found by | Bug | Fix |
|---|---|---|
| 8 of the first 21 trials | `restore` left a file too short if its size was a multiple of 4 KiB and its last chunk ended in zeros. The points were right, and `verify` passed. | An empty write no longer counts as reaching the end. |
| 1 of 3 trials on S3 | A point was pruned after 10.5 s with a retention of 20 s. A restarted receiver's repository clock was behind its peer's by the time without commits. After a long outage, that would prune a new point at once. | The clock follows each new manifest, also backward. |
| 3 of 24 trials | `sync --hold` returned point 2, the hold then moved to point 5, and point 2 was pruned. A former coordinator still had the request, and applied it again. | `sync` adds the hold itself, after the reply. |
| 2 of the first 21 trials | A sender's task failed with a `TypeError` from Polars, and was retried. | Fixed in the sender; it has not recurred. |
| Reading | Readers could use a manifest before its directory was synced. | Every reader syncs it. |
| Reading | A receiver that started on an unreadable repository exited, so `status` did not name the cause. | It serves the error. |
| Reading | Cut times were forced to increase, so one forward clock jump put all later points in the future. | Only small steps backward are hidden. |

## Mistakes in the checker

- **A vacuous pass.** When the simulator moved to an event loop, its servers bypassed the probes. A
  run of 1,024 faults then checked no clear and no idle read, which only the totals showed. A trial
  now fails if any type of event is missing.
- **Two nodes stopped at one step.** The second was retrying the first one's request. The failover
  check reported a stall twice; in both histories the silent node resumed on SIGCONT. A token now lets
  exactly one node stop. The check and its timeout are unchanged.
- **Trials that never ended.** The first guesses were a replication stall and a port collision. A
  stack dump showed the set-up loop of the idle subtree, which had run out of names.
- **A snapshot count of 2 with one sender.** The count unites the servers' replies, which can span
  two windows. The regression test now stops the sender between windows and requires 0.
- **Faults on a node that was already dead** were counted.
- With proxies between metadata servers and ext4 volumes, the load reached 26,000 of 40,000
  changes/s. `--spare-source` omits both.

## Runs after these fixes

On 32 cores, with the seeds that had failed:

| Run | Faults | Points checked | Clears checked | Maximum point age | Violations |
|---|---|---|---|---|---|
| 24 clusters, seeds 100 to 123 | 1,019 | 2,384 of 2,384 | 21,016 | 41.1 s | 0 |
| 39,952 changes/s, `--spare-source`, seed 200 | 21 | 31 of 31 | 683 | 17.4 s | 0 |

The first run had a fault at 171 of 226 steps. Most of the others are rare, such as those of a resumed
plan, and did not recur within the 3 s for which the injector waits.

## Runs with new seeds

Each of the first two campaigns with new seeds found a defect that the earlier seeds had not.

| Run | Commit | Faults | Points checked | Result |
|---|---|---|---|---|
| Seeds 7100 to 7123 | 2b9667a | 999 | 2,226 | Seed 7114: no point for 120 s |
| Seeds 7114 to 7137 | fd23d94 | 1,017 | 2,302 | Seed 7124: four inodes without an entry |
| Seeds 7124 to 7147 | b03fcd9 | 1,020 | 2,530 | No violation |
| 39,926 changes/s, `--spare-source`, seed 7200 | b03fcd9 | 20 | 32 | No violation; maximum point age 22 s |
| MinIO with one of 4 nodes destroyed, seeds 7300 to 7303 | b03fcd9 | 81 | 176 | No violation |
| Outage of 10 times the cap, 1 million files | b03fcd9 | | | Longest log 13,884 records at a cap of 10,000; the resync read 40,675 inodes |
| Seeds 8000 to 8023 | 07d6948 | 1,017 | 2,209 | No violation; maximum point age 55 s |

**Seed 7114.** A partition left the coordinator with the first shard, where the lease is, but with no
receiver and no other sender. It would hand over the lease only to a peer that it could probe, so it
kept it. The lease now says whether its holder is connected, and a connected peer takes it. A review
of that fix found that a slow probe always lost the compare-and-swap to the holder's renewals.

**Seed 7124.** Records were lost during a full comparison. A walk copies a dirty inode even if its
directory is not listed yet. If the lost records delete that inode, no listing leads to it. The tree
was right, but the rows stayed and `verify` reported them. A regression test fails on the old code.

A test of the source contract assumed that a barrier expires on all servers at the same instant. It
now allows them one second; its assertions are unchanged.

## The check before release 0.1

A second model, which wrote neither the product nor the checker, compared the promises in the brief,
the README and `docs/` with `docs/guarantees.md`. It also read the product changes from cc9d8eb to
6055499, except those of the Lustre adapter.

**Promises.** Five were missing from the page: lag, merging, damage, confinement and authentication.
Merging had a benchmark but no test, and now has one.

**Changed tests.** Those of aead80a, 14ba932, 415e9db and 309079c keep every assertion. Two now wait
for the same exact value instead of reading it once, and 309079c compares more owners than before.

**Defects at 6055499.** The campaign never gives a source server an old disk, and the tests of that
case used directories or rolled back only one server. A script that was meant to confirm a limit
showed that `resync /` did not repair a file, which led to the first two.

| Scenario | Result | Cause |
|---|---|---|
| All source servers are restored from an older copy. | After the full comparison, `status` was `ok` and three of three large files had wrong data. | Changed ranges were requested since a data version that the source no longer had. A restored storage server also reused the version of the lost writes. |
| The same, and clients pass the published index before the next cut. | No comparison started. Three deleted files stayed, and three new ones were never copied. | Only an index below the published one revealed a rollback. |
| Receivers restart with their own clock an hour behind. | A point of 30 s was reported as 1.2 s old, without `point_stale`. | After a restart, only wall clocks give the age. |

The first proposal was to distrust data versions during a walk. A restored source also reuses FIDs,
so bae4f55 instead counts cuts on each shard and stops publication until a new epoch begins. That
replaces the promise of an automatic comparison, and its test. A rollback of storage servers alone
still gave wrong data without an alert, until 404cffd: each simulated server now remembers the barriers
of its snapshots, and a cut fails unless all had the previous one. The third defect remains as a
documented limit.

**Runs.** None found a violation, and every published point was checked. The last eight ran on 32
cores, and the others on 2 shared cores. The author of 404cffd, the last product change, repeated four
runs with the unchanged checker.

| Run | Seeds | Commit | Faults | Points | Clears | Maximum point age |
|---|---|---|---|---|---|---|
| One cluster | 9000 | 6055499 | 21 | 41 | 580 | 35.7 s |
| MinIO with one of 4 nodes destroyed | 9001 | 6055499 | 12 | 18 | 1,002 | 13.9 s |
| Outage, 20,000 files | 9002 | 6055499 | | | | |
| 499 changes/s, `--spare-source` | 9003 | 80b660e | 12 | 15 | 3,100 | 31.4 s |
| One cluster | 9004 | 80b660e | 31 | 48 | 410 | 26.6 s |
| One cluster at a time | 9005, 9006 | 50ea72b | 80 | 169 | 2,484 | 34.4 s |
| 24 clusters | 9100 to 9123 | c8e7c6e | 1,023 | 1,986 | 21,874 | 38.2 s |
| 39,920 changes/s, `--spare-source` | 9200 | c8e7c6e | 22 | 24 | 604 | 25.4 s |
| MinIO with one of 4 nodes destroyed | 9300 to 9303 | c8e7c6e | 82 | 175 | 1,721 | 24.3 s |
| Outage, 1 million files | 9400 | c8e7c6e | | | | |
| 24 clusters | 9500 to 9523 | 404cffd | 1,022 | 2,327 | 24,118 | 49.5 s |
| 39,948 changes/s, `--spare-source` | 9600 | 404cffd | 21 | 31 | 676 | 28.3 s |
| MinIO with one of 4 nodes destroyed | 9700 to 9703 | 404cffd | 81 | 180 | 2,729 | 48.1 s |
| Outage, 1 million files | 9800 | 404cffd | | | | |

Seeds 9100 to 9123 had a fault at 180 of 233 steps. In the last run, the longest log had 13,989 records
at a cap of 10,000, and the resync read 40,709 inodes. Seed 9001 was started twice: the first time no
node came up, because the harness dropped the caller's `PYTHONPATH` (fixed in 01a75c4).

The campaign still has no fault that rolls back a source server; one scripted test covers that.

## The check after the last speed work

A third model, which wrote neither the product nor the checker, read the product changes from c8e7c6e
to 1997b5c. It found no promise of the brief or the README missing from `docs/guarantees.md`. Recorded
histories check purge safety, durability, consistency, idempotence, monotonicity, no rescan, recovery,
failover, no silent lag, protection of the primary, retention, restorability and `sync`. The other
promises have scripted tests, and only the benchmark measures the 1% of frozen time.

**What the campaign missed.** Recorded clients never gave a window more inode tasks than senders. The
volumes that lose power sync too slowly for log writes on the event loop, and barriers are relayed
only above 8 storage servers. `--rare-paths --storage-nodes 9` forces all three.

| Found by | Defect | Resolution |
|---|---|---|
| Reading; reproduced | A manifest with reversed key bounds, or a bound of 2^64 - 1, ended `ls`, `restore` and `verify` with a traceback. | Fixed in 1997b5c |
| Reading; reproduced | After an error reply, `resolve_path` closed a connection that was already back in the shared pool, and the next call failed with a `ValueError`. | Fixed in 1997b5c |
| Seed 11506; reproduced with default thresholds | No window was published for 124 s while one of two senders was in a one-way partition. | Fixed in 1cc4bb2 |

**Seed 11506.** The sender received nothing, but the heartbeats of its running tasks still reached the
coordinator. It could not probe a peer either, so it assumed a link outage and waited 120 s. A second
attempt required fewer running tasks than available senders, which is false if one sender holds two
tasks or is suspended. With a bandwidth limit there was no second attempt at all. The defect is older
than these changes; the partition must begin during a task, and small tasks made that more likely.
The first guess, a walk that was slower than the load, was wrong.

A call now probes its server every 10 s, and moves if that server alone fails. The regression test
timed out after 60 s on the old code, with and without a bandwidth limit. Its first version also
counted the reads of its own `verify --against-source` as a rescan, so it now checks the history before
that command. By reading, a sender that is the last to notice the end of a link outage can lose a
running task to a peer, which costs only time.

| Run at 1997b5c, on 32 cores | Seeds | Faults | Points | Clears | Maximum point age | Violations |
|---|---|---|---|---|---|---|
| 24 clusters | 11100 to 11123 | 1,018 | 2,159 | 21,261 | 37.3 s | 0 |
| 39,952 changes/s, `--spare-source` | 11200 | 22 | 32 | 1,770 | 18.0 s | 0 |
| MinIO with one of 4 nodes destroyed | 11300 to 11303 | 83 | 166 | 1,721 | 16.6 s | 0 |
| Outage, 1 million files | 11400 | | | | | 0 |
| `--rare-paths --storage-nodes 9` | 11500 to 11511 | 229 | 471 | 4,863 | 17.3 s | 1 |

Every published point was checked. The stall preceded its trial's first point, so the age omits it. In
the outage, the longest log had 14,407 records at a cap of 10,000, and the resync read 40,731 inodes.

**Changed test.** The Lustre acceptance test now turns off batched statahead on the live mount. It is
as strict on fidsync as before: the workload, seed and assertions are the same, and the snapshot
mounts keep the default. Stacks and controls prove that Lustre deadlocks without fidsync. That this
caused the original eviction is an inference from an equal lock mode, bits and flags; that run's log
has no stacks.

## The check after the failover fix

A fourth model, which wrote neither the product nor the checker, ran each campaign once with new seeds.
It confirmed the list above of promises that recorded histories check, and found none of the brief or
the README missing from `docs/guarantees.md`.

| Run at fd95277, on 32 cores | Seeds | Faults | Points | Clears | Maximum point age | Violations |
|---|---|---|---|---|---|---|
| 24 clusters | 12100 to 12123 | 1,017 | 1,754 | 17,157 | 58.3 s | 0 |
| 39,965 changes/s, `--spare-source` | 12200 | 20 | 26 | 3,538 | 48.7 s | 0 |
| MinIO with one of 4 nodes destroyed | 12300 to 12303 | 83 | 108 | 2,417 | 72.5 s | 0 |
| Outage, 1 million files | 12400 | | | | | 0 |
| `--rare-paths --storage-nodes 9` | 12500 to 12511 | 247 | 413 | 6,010 | 61.8 s | 0 |

Every published point was checked, and 132 of the faults were one-way partitions. The first run had a
fault at 184 of 246 steps. In the outage, the longest log had 11,397 records at a cap of 10,000, and
the resync read 40,585 inodes.

**Point ages.** All four maxima are higher than in any earlier run of the same kind, and the cause is
not established. The last three runs shared the machine and its disk with each other and with the four
test cases below, whereas at 1997b5c they ran one at a time. The first two ran alone. Steal time was
not measured per run, and passing trials keep no history, so these runs cannot separate the effects of
the seeds, the host and 1cc4bb2.

**Review of 1cc4bb2.** Reading found no defect. An abandoned call closes its connection and is repeated
like one that timed out, so the fix needs no idempotence that the pool did not already require. The
dispatcher's unit test replaces `has_idle_server` with a constant, and no test calls it directly.

**Changed test.** `test_failover.py` checks its history before `verify --against-source`. For failover
that is as strict: the fault, the timeout of 60 s and the comparison with the source are the same, and
the checked history includes the partition and a point after it. It omits only the events during
`verify`, which takes a cut of its own. `Trial.finish` covers those by clearing `idle_fids` before
`verify`. A copy of the test with that order passed both cases. With the probe and the dispatcher
change reverted, both cases of the committed test timed out after 60 s.

To test whether 1cc4bb2 had raised the point ages of those campaigns, its author ran the `faults`
benchmark three times at fd95277. The maximum age was 6.5 s after a kill and 15.9 s after a pause,
against 6.5 and 14.8 s before. That covers single faults only, so the cause of the rise remains unknown.
