# One leader and a cache at the backup site

## Problem

On S3, release 0.2 was three times slower with 16 receivers than with 4. Every receiver polled the manifests, ran all
maintenance and read each 2 KiB lookup block from the store: 2,500 and 4,270 requests/s for 40,000 changes/s.

All figures here are single runs on a 32-core virtual machine, with MinIO behind a delay of 20 ms. Its speed varied: the
same cut took 74 ms in one hour and 217 ms in the next. Counts are therefore more reliable than times.
It then had a p99 age of 2.4 s with 4 receivers and 2.8 to 3.0 s with 16, at about 100 store requests per second, against 6 to 10 and 35 to 38 s for release 0.2.
[Performance](../../docs/performance.md#a-remote-store) has the present results.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who leads | A lease in the store; the first healthy receiver of the configuration | The second. A lease costs requests while idle, and leadership needs no agreement, because create-if-absent keeps two leaders safe. |
| Where a table is cached | Route each key range to a host; hash each object to a host, which serves ranges to the others | The second. It needs no splitting of hot ranges, and senders need not know the hosts. A lookup pays a call to each host. |
| IDs in a shared manifest | A new ID field; one new writer per manifest | The second, which keeps the format. Claims and plans then take a manifest each. |
| Space of deleted files | Count dead bytes per run; sample the deleted files | The sample, as a hint beside the rotation. A count would need a lookup for every deletion. |

Mass-change detection already sampled its lookups, so it was only confined to the leader, paced, and made to decode four
columns instead of all.

## Steps

With 1 million files and 4 receivers:

| State | Requests/s | Other effect |
|---|---|---|
| Leader, group commit, cache of runs | 103 | p99 age 3.6 s; 4.8 s with 16 receivers. `verify` 57 s. |
| Pages and FID sets cached; footers and row groups read concurrently; close ranges merged | 125 to 130, with shorter windows | An inode lookup fell from 203 to 84 ms, and `verify` to 26 s. |
| No separate tasks for briefly open files; less decoding for statistics | 63, from 89 | Senders fell from 2.2 to 1.9 cores, and maintenance from 1.7 to 1.4. The windows were longer, which explains part of it. |

## What failed

- **Listing beside the second copy of a manifest** saved one round trip per commit. A model's review showed that the loss of
  the first copy could then leave a commit acknowledged but absent. The repair rested on an assumption about timing, so the
  change was reverted.
- **A longer limit on the scrub's pause**, 600 s instead of 60. A batch that a fault had delayed then suspended the scrub,
  and the fault test found a lost pack unreported after 30 s. The pause now follows the shorter of the last two batches.
- **The cache required 15% of its disk to be free**, and was silently off on a fuller one. The first campaign of 328 faults
  therefore never damaged a cached file, which only its fault counts showed.
- The same review found that an unreadable hint stopped retention, that a claim slower than 5 s was always abandoned, and
  that a receiver accepted the primary's certificate as that of a leader, whose clock drives retention.
- **Status took a receiver's load only from its own reply**, within 5 s and on a new TLS connection. With all receivers at 2%
  of their CPU time, it usually got none, reported replication as stopped and named no bottleneck. The test of it passed by
  chance; on a busy machine, 0 of 8 observations had a load. Nodes now pass on the loads from their own polls, also
  those of senders, whose test failed on a busy machine too. The only receiver with a known load is no longer named as the only
  slow one.

## What remains

A window on S3 is a chain of about twenty store round trips and as many calls to busy source servers, and no process is
saturated. While idle, each window still opens a plan and publishes, which is 14 of the 22 requests/s. Skipping the listing
before a commit would save some, but that listing detects a rolled-back repository. Every node polls every other for its
status, which was 14% of the nodes' CPU samples with 24 nodes.
