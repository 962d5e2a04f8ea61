# Speed of the mount

After a disaster, jobs must run on a mount of the bucket. With 100 ms added to each request, 8 readers
read 10 to 110 small files/s: each file cost a query and a request.

## Method

`python -m benchmarks.mount`: MinIO, 100 ms per request, a new mount with empty caches for each measurement,
and 8 reading processes. Every name, size and byte is compared with a restore. The time starts when the mount is ready.

| Workload | Tree |
|---|---|
| `once`, `listing` | 100,000 files of 1 KiB on average, which 100 jobs wrote concurrently. A listing includes each `stat`. |
| `sources` | 50,000 files of 4 KiB on average, 10 in each directory |
| `scattered` | 300,010 files after 20 minutes of `sim load --rate 2000 --jobs 100`; the repository had 1,732 packs |
| `large`, `one-large` | 8 files of random bytes, or one of them |

## Results

On 32 otherwise idle cores, in three alternating runs, with files of 512 MiB and one second of load:

| Workload | Path interface | Now | `rclone mount` | `restic mount` |
|---|---|---|---|---|
| `once`, files/s | 1; 1 | 5,724; 6,621; 6,354 | 64; 63 | 72; 73 |
| `sources`, files/s | | 2,919; 3,631; 3,373 | | |
| `listing`, entries/s | 1,432; 1,482 | 38,495; 43,708; 48,517 | 9,759; 9,852 | 26,764; 26,464 |
| `large`, MB/s | 6; 11 | 161; 485; 464 | 728; 1,193; 1,456 | 90; 91; 91 |
| `one-large`, MB/s | | 203; 258; 214 | | |

The other three columns are of the first 4 s, which for the path interface are mostly its start. The output of most of their first
run was lost. During the first round, the virtual machine waited for its host's CPUs. All runs of that young repository
were unsorted, so the mount had fetched them at its start, and `listing` made no request. restic also loads its index before it is ready.

On a shared machine with up to 35% of steal time, with the repository of 20 minutes and files of 256 MiB, one run each:

| Workload | Path interface, first 15 s, 3 cores | Now, whole tree |
|---|---|---|
| `once` | 56 | Only the first 14 s: 3,139, on 7 cores |
| `scattered` | 10 | 4,747 on 7 cores, in 63 s. The first 15 s give only 240, while 1,500 requests fill the cache. |
| `sources` | 112 | 3,347 on 7 cores |
| `listing` | 2,278 | 24,496 on 3 cores |
| `scattered-listing` | 1,706 | 8,976 on 7 cores |
| `large`, MB/s | 89 | 337 on 7 cores |

`scattered` profits from a cache that holds all its packs. A subtree of a far larger load would need about one request
for each file, so 128 concurrent requests would limit it to 1,280 files/s. That was not measured.

## Where the time goes

The store is not the limit: 128 requests of 1 to 16 MiB at a time allow more than 1.3 GB/s, and `once` makes 91 requests. The limit is
the GIL of the one process that pyfuse3 allows. In `once` the server's CPU time equals the wall time. The median
reader ends 7 to 8% before the last.

| Workload | Limit | Measured | Share of the samples that hold the GIL |
|---|---|---|---|
| `once` | Three requests of 24 µs, as measured for opens of cached files: 14,000 files/s | 6,400 | FUSE requests and replies 47%, data queries 19%, listings 8% |
| `large` | rclone's 1.4 GB/s on the same store | 0.47 GB/s | FUSE replies 30%, the copy out of the S3 client 15%, the copy that joins pages 14% |

Large files need those two copies removed, by a store that returns buffers, and then worker processes, because the reply's copy
also holds the GIL.

## What was tried

The figures are of the shared machine, whose noise exceeds small gains.

| Change | Effect |
|---|---|
| Listings of many directories in one query, groups of 1,024 small files, and aligned pages of 1 MiB on disk | `once` 56 to 2,600 or 870, by the machine's load; `sources` 112 to 430; `listing` 2,300 to 9,200 |
| A task continues while requests are queued (`polling.py`), alone | CPU time per small file 224 to 245 µs before, and 112 to 116 after, in three alternating runs. It first kept the command running after an unmount, which uvloop reports only once. |
| Groups of 8,192 files, a read-ahead that halves at another group instead of restarting, and listing the ancestors' next directories, together | `once` 1,800 to 2,800 in the first seconds, `sources` 2,100, `listing` 24,500. Concurrent jobs share frames and lookup blocks, which a batch decodes once. |
| Freeing the blocks behind a sequential reader | Memory of `large` 3.1 to 2.0 GiB |
| Loading a small file at every `open` | A `chmod` in an overlay fetched the data, because the kernel opens the file to read its flags. Such opens are now skipped. |

A cache that outlasts the mount was not built. An unnamed file needs no cleanup, no permissions and no check of the repository's
identity. It lies below the encryption, so it has no plaintext, and it needs no checksums, because every reader verifies its ranges.
