# A computed base below the simulator's tables

## Problem

The lab has 2 billion files. The simulator kept each one in memory and created each through a client,
so no run had more than 23 million. An initial sync at 1 million files/s also needs a source that is
much cheaper than the replicator. A stored file costs the servers about 60 µs to create, and 10 to
12 µs to list and read.

## Design

| Question | Chosen | Rejected, on paper unless a number is given |
|---|---|---|
| Where the base joins the tables | Views over a table or its snapshot, with tombstones as ordinary values. The log, checkpoints and copy-on-write are unchanged, and a server without a base has no views. | A fallback inside `Table.get` with a durable set of hidden FIDs: it changes the disk format, and every lookup without a base. |
| Finding the changed rows of a bulk read | A roaring bitmap, rebuilt at start, that only grows | A dictionary lookup per FID; a bit per file, which is 250 MB in each storage server |
| Data of a changed file | The first change copies the at most 96 bytes into the log. | A stored extent that means "computed": clipping, merging and the cleaner would all need it. |
| Content | 12 hashed words per file, cut to length | Slices of a random pool, which takes 17 MiB in each server |
| Randomness | SplitMix64 and integer arithmetic. A test pins a digest. | NumPy's distributions, which may change between releases and would then corrupt stored changes |
| Single and bulk reads | One formula that accepts an integer or an array | Two implementations |
| Which servers have the base | Counts in the configuration, and in each disk's label | Deriving them from the label: an added server cannot tell that it was added. |
| Retiring a server of the base | Refused | It needs the exact number of each storage server's files, which is a pass over all FIDs. |
| Names in a listing | Fixed-width words, turned into `bytes` by one `tolist` | One buffer with offsets. `tolist` is about 50 ns per name, which does not justify a new message. |
| The lab's old files | 2,000 changes/s in the base, and the archive's 1,000 in addition | Only 1,000 in the base, or no archive. Either makes the load easier. |

## Rates

`benchmarks.simulator_base`, on three shared cores of a machine with a load average of 50 to 220.
Equal code varied by a factor of 2 between runs, so small gains could not be resolved.
[The simulator's page](../../docs/simulator.md#what-the-base-makes-cheaper) has the final table.

The limit is the transport. In a profile, TLS, socket calls and message encoding were 35% of a metadata
server's samples and 31% of a storage server's, or about 1.5 ns per byte. AES-GCM alone takes 0.2.

| Read | Bytes on the wire | Limit, ns | Servers, ns | Items per server core and second |
|---|---|---|---|---|
| Entries | 47 | 70 | 320–340 | 2.9–3.1 million |
| Links | 55 | 80 | 490–510 | 2.0 million |
| Inodes, with their objects | 136 | 200 | 720–830 | 1.2–1.4 million |
| Data | 88 | 130 | 510–750 | 1.3–2.0 million |

That is 4 to 6 times the limit. The rest is 50 to 100 NumPy passes over each chunk, of which none
dominates. Entries, inodes and data for 1 million files/s take 1.6 to 1.9 server cores, and in an
[initial sync](../measurements/initial-sync-of-a-base.md) the servers used 5% of all CPU time, so the
work stopped there. The adapter takes another 1.4 to 1.6 µs per file in the sender.

With 64 storage servers, a request has 780 files, and reading objects took 1,150 ns each: about 0.6 ms
per request. 400 servers would need about 10 cores for 1 million files/s in batches of 50,000 (projected).

| Change | Effect by itself |
|---|---|
| The adapter reorders small ranges with Arrow's `take` instead of a Python loop | 706 to 355 ns per file |
| It aligns xattrs by a gather instead of a join | 107 to 34 ns per inode, in isolation |
| A changed directory's names are tested against its group, instead of one `get` each | With 1% changed, 2.6–3.3 times the time of an unchanged listing, then 1.4–2.1 times |
| A table instead of a binary search for a slot's directory | 401 to 386 ns per link, which is within the noise |
| Chunks of 512 to 8,192 files for data | 123–213 ns; the larger sizes were equal within the noise, so all reads use 8,192. |

## Without a base

`benchmarks.simulator --files 200000 --rates 4000 --shards 1 --storage-nodes 2`, alternately. CPU time
of all servers in µs:

| | Before | After |
|---|---|---|
| File created | 63.5, 61.4, 61.3 | 60.1, 60.8, 59.5 |
| Change under load | 171, 183, 203 | 187, 197, 205 |
| Entry listed | 1.22, 1.56, 1.36 | 1.85, 1.75, 1.36 |
| Inode read | 3.16, 2.78, 3.01 | 3.01, 3.16, 3.16 |
| File read | 7.3, 7.8, 7.8 | 6.4, 6.7, 6.9 |

Changes were slower in all three pairs and listings in two, but the machine drifted by more than that.
Both versions then ran at the same time on the same cores, at 2,500 changes/s, and were equal:

| | Before | After |
|---|---|---|
| File created | 37.8, 34.6, 33.6 | 37.8, 34.3, 32.7 |
| Change under load | 346, 317, 250 | 343, 320, 254 |
| Entry listed | 0.73, 1.27, 1.75 | 0.68, 0.73, 1.80 |
| Inode read | 1.56, 1.65, 3.26 | 1.26, 1.36, 3.31 |
| File read | 4.4, 4.1, 8.7 | 4.9, 4.1, 8.8 |

## Wrong guesses

- Reading a hole was meant to measure the transport. It took 2.4 to 4.2 ns per byte, because the
  server copies it several times. That would have made the base look close to its limit.
- `find -type d` in `sim mount` did not end within 10 minutes on a base of 3 million files. The mount's
  listings had no file types, so `find` called `stat` on each entry. A FID encodes the type, and
  listings now return it.
