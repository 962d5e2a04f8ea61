# Restore and mirror

## Problem

Restore must beat `rsync -aHAX` twice over, in bounded memory, at any depth, and resume. Mirror
must turn the difference between two points into few system calls, and survive a crash at any of
them. The repository has no index from a FID to its names.

## Options

Only the last was built. The others were rejected on paper.

| Option | Objection |
|---|---|
| One task per directory, in tree order | Inodes, chunks and packs are in FID order, and about 128 files of 1 KiB share a frame. After cross-directory renames a task decodes row groups and frames for a few files each. Hard links need a table that all workers share. |
| Spill the walk to Parquet, sorted by FID | Solves restore, but mirror also needs a durable map from FID to name, changed in small transactions. |
| Replay renames in dependency order | Serial, and a crash needs a journal entry per rename. |
| A plan in SQLite, executed in FID order | The walk that fills it is serial. |

With the plan in SQLite, a restore is a mirror update from an empty tree. Five steps follow each
other, with a `syncfs` and a checkpoint between them: detach, attach directories, write files,
write ranges of large files, set deferred attributes. Tasks of one step need no order. Opening a
directory attaches its ancestors first, so swaps and parent-child inversions need no sorting.

## Failures

- **Short files.** The fault checker found wrong sizes in 8 of 24 trials. Restore skips
  `ftruncate` when the last write ends at the size, and the search for blocks of zeros returned an
  empty final range that counted as such a write. A file of 100 bytes extended to 65,536 came back
  as 4,096. The random model wrote only random bytes, so it could not produce this. It now pads
  with zeros, and one test restores every arrangement of three blocks, a tail and a hole.
- **Skipped files.** A review found that a crash just after the checkpoint of a step's last task
  left its resume key in force for the following steps, so a resumed restore succeeded with files
  missing. The tests crashed only before calls that modify the tree, and there is none between the
  two commits. They now also crash before each `syncfs`, and one test tries every crash position.
- **Wrong tree.** A mirror started while its destination was unmounted replaced its index, and
  later reported the old tree as current. The index now holds the root's inode number.
- **Lost target.** An interrupted update can outlive its target point. The namespace steps read
  nothing from the repository, so the mirror finishes them, discards the pending files, and compares
  its index with the newest point. A hold would be simpler, but costs a manifest per update.

## The root's attributes

Removing the staging directory changes the root's time, so the root's attributes come after the
index is gone. A crash in between could not be resumed, and the test that tries every crash position
skipped exactly those positions.

| Where the state goes for that step | Outcome |
|---|---|
| A file beside the destination | Rejected. The parent may be read-only, and a stale file would match a new directory that reuses the inode number. |
| A special mode of the root | Rejected. It cannot hold the point, and could match a foreign directory. |
| An extended attribute of the root | Chosen. Removing it keeps the time. A file system without `user.` attributes keeps the gap. |

## Paths for `diff`

`diff` walked both points and joined every entry with its inode. Format 1 has no index by child, so
something must read every entry, but it can be one column. Per million entries, decoding whole rows
takes 0.22-0.42 s, and decoding `fid` into one bitmap per row group 0.07 s and 2 MB. Both points
share these bitmaps, and the search goes upward from the changes. Repeating the scan for each level
would need no memory, but multiplies the time by the depth; it was not built.

CPU seconds of three alternating runs on the busy development machine, with equal output. `ls`, which
is mostly start-up, takes 1.3 s there.

| Files | Changes | Before | After |
|---|---|---|---|
| 100,000 | 1,000 | 1.3, 1.9, 2.2 | 1.1, 1.7, 1.8 |
| 1,000,000 | 1,000 | 5.5, 7.2, 7.3 | 2.6, 2.7, 3.1 |
| 1,000,000 | 49 | 6.8, 7.1, 7.6 | 1.7, 1.8, 1.8 |

Most of what remains is the row group: each change decodes 8,192 inodes and as many entries, so
1,000 scattered changes touch most groups of a million files. That part is bounded by the changes.

## Tuning

CPU times are for 103,931 entries on the shared development machine.

| Change | Effect | Kept |
|---|---|---|
| 1,000 rows per `INSERT` in place of `executemany` | 0.29-0.37 s to 0.17-0.22 s of serial time | Yes, as 199 rows for older SQLite |
| `diff` finds paths from two scans of the entries, without the inode table | 0.24-0.27 s to 0.20-0.25 s per point | No. Only an index by child would stop it from growing with the tree. |
| `verify --against-source` compares in processes in place of 8 threads, and checks the tree beside the scrub | 31-42 s for 1.2 million files to 8.2 s for a million, on two different large machines | Yes |

## A mirror that another program has modified

Release 0.1 trusted its index. After an edit in the mirror, a later append wrote only the new chunk,
and a directory renamed onto a foreign name was deleted with the staging directory. Both ended with
"The mirror equals point 3". Only the last option was built.

| Option | Objection |
|---|---|
| Hash the bytes that an update keeps | An append to a file of 1 TB, or its rename, reads 1 TB. |
| Compare size and modification time with the base | `cp -p` and `touch -r` defeat it. |
| One time per mirror, at which its last update ended | Misses an edit that an unrelated update follows. |
| A signature per inode: number, mode, size and both times | One `lstat` and one index row per inode. A crash during a patch costs a copy of that file. |

A rename or unlink changes the change time, so the detach step checks and renews the signature. A
directory with another signature is listed against the index, which also finds foreign names.

The mirror now takes the hold that was rejected above. Without it, an update that outlasts
`keep_all_seconds` loses its base, and every later update is a full comparison.

## Adding files to a directory in use

Teaching the five steps to skip existing names was rejected: they are idempotent because they replace
what they find, and after a crash they could not tell their own incomplete file from a user's. So
`--skip-existing` restores the absent names into the staging directory, and then links them into
place. `--deleted-since` is one such restore per point, newest first. A single restore of the oldest
point would miss files created later, and would restore old versions and renamed files.

## Damage

A lost `entries` run of three rows makes every name between its first and last key uncertain. The
parent index confirms most of them: if a live inode has exactly as many index rows as links, none is
stale. The first mirror refused any damaged point, also one whose update it had begun, and a test
found it stuck between two points. It now finishes that update and refuses only to start one.

## Cost

CPU seconds in one process for 20,000 files of 1 KiB on tmpfs, in three alternating runs on the
overloaded development machine. A profile showed no single cause of the increase.

| | Release 0.1 | With omissions, holds and signatures |
|---|---|---|
| Restore | 1.21, 1.26, 1.19 | 1.37, 1.79, 1.63 |
| First copy of a mirror | 1.06, 1.11, 0.99 | 1.46, 1.56, 1.52 |

A file of 2.56 MB in 10,000 rows that are not yet coalesced takes 126-168 ms to restore and 90-102 ms
in the mount's reader, against 70-87 ms and 35 ms in three rows. The reader joins adjacent rows before
it writes or caches them; about 6 µs per row remain, mostly for its hash.
