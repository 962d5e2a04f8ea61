# Verification by key range, and partial checks

`verify --against-source` took 247 s on 7 hosts for 10 million files and 25 GB with 400 storage servers. Hosts shared
its tasks, but the leader read every row of `inodes` and `chunks` to list them, and sent those rows through the mailbox.
It also held five bitmaps of all files, which every checkpoint stored. No check of less than everything existed.

## Tasks are key ranges

The leader now plans from the footers of runs, and a worker reads its own rows. A footer has no count of bytes, so
8,192 rows can be 512 kB or 8 GiB of data.

| Option | Result |
|---|---|
| Estimate the bytes from the pack usage of a run | Not built. One large file among small ones makes the mean useless. |
| A planning task before each task | Not built. It decodes all rows twice for small files. |
| **A worker that finds too much returns smaller tasks** | Chosen. Small files need one round, and results stay in key order for the checkpoint. |

The comparison read `inodes` and `chunks` in two passes, and the scrub then read all data again. One pass now does all three, and
the scrub reads only what was written after the first compared point. A file whose every byte is stored needs no list of
extents. A task thus calls each storage server twice for 100,000 files, where it took four calls for 20,000.

## Links by digests

Link counts, entries and the parent index have different key orders. The old check joined them in the leader's bitmaps,
and looked up every entry in the index. Tasks now return sums of hashes in 4,096 buckets of FIDs. Only buckets that differ are
searched with bitmaps, at most about 50 million files at a time. One orphan therefore costs another shared scan of two tables, and orphans in
all buckets of 2 billion files cost 40.

Reachability still needs two bitmaps of the directories in the leader: by estimate, 200 MB for 50 million. Climbing from each
range through the parent index would need none, but it trusts that index, which the check must doubt. It was not built.

## Partial checks

| Sample | Why not |
|---|---|
| A hash of each FID | 1% of the files touches every row group and every frame of small files. |
| A hash of blocks of FIDs | Lustre leaves most of a sequence empty, so one row group spans many blocks. |
| Random ranges without state | Two samples of 50% cover 75%. It remains for read-only repositories. |
| **Ranges, and a stored list of the remaining ones** | Chosen. |

Changed files are the FIDs of rows with a later point ID. Compaction keeps that ID, so the base point can be pruned.
Those rows cannot reveal a change that replication missed. The source's own list needs the cursor of the base point, and only the
newest manifest had one. A point now stores its cursor if that has at most 64 bytes. Lustre's names every target, and its
bookmarks are destroyed after the next publication, so there the check says that it cannot cover missed changes. Keeping a bookmark
for each held point would close that gap.

## Measurements

These are single runs on three shared cores, which also ran the source and the store, on a machine with a load average of about 50.

| 3 million files, a directory, 8 storage servers | Before | After |
|---|---|---|
| `verify --against-source`: wall; CPU (s) | 77; 169 | 39; 86 |
| `verify`: wall; CPU (s) | 44; 85 | 22; 55 |
| `--against-source --sample 0.01` | | 3.3; 3.2 |

`benchmarks.verification --files 1000000 --hosts 3 --host-cores 1 --storage-nodes 100`, on MinIO behind 5 ms:

| Check | Wall (s) | CPU of the hosts (s) | Store requests |
|---|---|---|---|
| All files, before | 58 | 73 | 11,603 |
| All files, after | 37 | 46 | 6,316 |
| 4,508 changed files, a sample of 10,354, and 210 MB | 14 | 16 | 2,697 |

A host with 8 cores has 129 µs for each file at 62,000 files/s, and these runs needed 29 to 46 µs, start-up included. The largest item in
a profile is the loop that hashes each chunk, at about 30%. No run had separate machines or 400 storage servers, and the gains of the single changes were not measured.

On MinIO, with 4 million files and 1.1 GB, workers reached 1.6 to 1.7 GB. Ten tasks
of small files alone left 704 MB: 633 MB with Arrow on the system allocator, and 493 MB with one glibc arena and a row cache of 48 MiB too,
at equal CPU time. With those settings, and caches that are dropped every few tasks, the same check peaked at 0.9 to 1.1 GB.

The lease of each host is still overwritten once a second. A key that moves would have to be found by a listing, which can miss it, and
a host that is wrongly taken for dead has its tasks repeated while it still writes.
