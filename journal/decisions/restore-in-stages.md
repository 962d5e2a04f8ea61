# Restoring in stages, and from a remote store

## Problem

A restore of the lab takes days, and its destination was closed to users until the end. Jobs should start on one subtree within
30 s, and nothing that they write may be overwritten, also after a crash. The steps of a restore are idempotent because they
replace what they find, so they must never run where a job can write.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Order the rounds of one index, and open the ancestors for search only | An ancestor's owner can `chmod` it and substitute a directory, which root then fills with another user's files. A job of the restoring user can write there in any case. |
| Run `restore --path` and then `restore --skip-existing` | The second lists the first subtree again, adds what jobs have deleted, and separates hard links. Resumed, it calls `lstat` for the whole tree on one host. |
| One merge per stage, with a record of the completed ones | Chosen. Tasks write only below the private staging directory, and the existing merge moves a subtree with one rename that replaces nothing. |

The record is saved after a stage's merge and before its announcement and the removal of its index. A crash before that repeats only
the merge. Four things that a merge lacked:

- **Hard links.** The staging directory keeps a link to each file with names in later stages. Linking to the announced name would
  fail, or link another file, after a job's rename. Those rows have size 0, so that the steps for large files skip them.
- **A job's `chmod` of an ancestor** made the merge refuse that directory, which would have discarded the rest of its subtree. The record has the inode number and owner of each.
- **Conflicts** are named, because the destination was empty.
- **Failback** accepted the unfinished tree, and would have deleted the rest at the primary. It now refuses it.

## Where the time goes

`benchmarks.restore`, with 50 million files on MinIO and 100 ms per request; one host on 16 of 32 AMD EPYC cores, to tmpfs.

| Restore | cd18392 | aaa214a | CPU per file | Requests |
|---|---|---|---|---|
| 990,000 files | 32.1, 30.9 s | 22.1, 20.8 s | 102–111 µs before, 124–136 after | 4,146 before, 1,999 after |
| 3,960,000 files | | 45.6 s, or 87,000/s | 94 µs | 7,020 |
| `--first`, 100,000 files that are a tenth of their packs | | 16.9, 15.6 s | | 1,325 |
| `--first`, 100,000 files that are a hundredth of their packs | | 21.1 s | | 2,521 |

Three runs of each were planned. The benchmark's own removal of the trees of 990,000 files ran into a timeout and used up the time, so those
trees are not known to have passed their comparison. The others did. The runs on several hosts and restic's were lost in the same way.

The system calls of one file take 17 µs on tmpfs, so the limit of 16 cores is 940,000 files/s. At the measured 94 µs it is 170,000.
The cores were 51% busy in the longest run: each round is listed before it is written, and the start takes about 10 s.

| CPU time of one worker on a busy 2.8 GHz Xeon, for 406,000 replicated files | µs per file |
|---|---|
| Creating the files, with 17 for their system calls | 60 |
| Reading and verifying packs | 13 |
| The store client's threads | 13 |
| Lookups of inodes and chunks for the writes | 11 |
| The final check of presence | 6 |
| Listing | 5 |
| Opening directories | 4 |

A trace of the requests of a small stage showed the waits. A batch has six reads in sequence whatever its size, and a round had four batches per worker.
The first round of 16,000 rows took five listings in sequence, and read nearly every frame that the later rounds read again.

| Change | Effect |
|---|---|
| From S3, no small first rounds; one batch per worker in a small round; two workers per core | Measured only together: the table above, and 56.2 to 36.2 s for 396,000 files on three shared cores. The start of the additional workers costs CPU time. |
| A separate loop for files without extended attributes | Not built. Every file of Lustre has its layout in one, so only the benchmark would gain. |

The first forecast was 6 minutes for a restore that needed 10 s more, because it divided the start-up by one task. It now measures from the first task's end.

## What stands in the way

- Workers read the index, so the next round cannot be planned and committed while one is written.
- Each process reads the small runs of seven windows one after another, for each table: 1.6 s before its first file.
- Every listed row passes through the leader, which bounds a shared restore. That bound was not measured.
  On three busy cores with the store, one run each, 297,000 files took 51.5 s on one host of one core and 39.2 s on two.

restic 0.18.1 with an empty cache and 64 connections restored 198,000 files in 19.5, 22.3 and 21.3 s on three shared cores, alternating with 22.8, 23.8 and 22.6 s.
Its repository had only those files, and fidsync's 2.4 million. With `--no-cache` it did not finish in about a minute.

8 files of 384 MiB took 21.5 to 22.1 s on those cores. A drill of 95,000 of 1.1 million files took 49 s there, and restored 4,300 per second.
