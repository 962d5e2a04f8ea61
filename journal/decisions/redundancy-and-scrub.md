# Redundancy and the scrub

## Problem

In release 0.1, 16 of the 24 metadata objects of a small repository were each fatal. After the loss of
one 3-row run, 24 more syncs succeeded and cleared their records, the state was `ok`, and a restore
returned none of 1,000 unrelated files. Nothing read an object back unless an operator ran `verify`.

## Two copies of a manifest

Copies of immutable objects are simple. A manifest is also the lock of a commit, so the loss of one
reopens a race that was already decided.

| Option | Result |
|---|---|
| Create the first copy, then overwrite the second | Rejected. If the first is lost, a slow writer creates it again and overwrites an acknowledged commit. |
| Create both concurrently | Rejected. Two writers can win one copy each, and after a loss that state looks the same as an acknowledged commit beside a slow writer's. Deciding needs a third object. |
| Create the first, then create the second; the second decides | Chosen. A slow writer fails on whichever copy remains. It costs two writes in sequence. |

The rejected options were ruled out by these interleavings, and were not built. Runs, pages and FID
sets have unique keys, so their copies are written concurrently.

| Empty manifest in a directory; three alternating runs on 2 loaded cores | 0.1 | Two copies |
|---|---|---|
| Commit, median wall time (ms) | 5.7, 3.8, 3.7 | 13.1, 8.9, 17.1 |
| Commit, CPU (ms) | 1.4, 1.4, 1.4 | 2.9, 2.9, 3.3 |
| Reading the newest manifest, CPU (ms) | 0.08, 0.09, 0.10 | 0.14, 0.15, 0.14 |

Not tried: a directory store could sync both temporary files concurrently, and order only the links.

Decoded manifests are cached, but each use still fetches the bytes and compares them. A cache keyed by
sequence number alone would serve a wrong base after a rollback of the storage, which reuses numbers.

## Wrong guesses

- The first scrub replaced a lost newest manifest by its predecessor automatically. That silently undoes
  a `promote` or a `hold`. Now a receiver rewrites only the exact bytes that it has in memory, and the
  rollback needs `verify --repair`.
- Recording one lost page per commit failed with two lost pages, because the commit must read the other
  one. Each such commit now looks for all lost pages.
- Closing the writers in memory when a FID set is lost looked simpler than a commit. But a collector would
  then delete the outputs of a plan that another process, with the set cached, can still publish. Such a
  manifest is read-only instead.

## FID sets

A bitmap above 2 KiB becomes an object. A commit reuses only the sets of its base manifest. Keys derived
from the content were rejected: a set that returns to an earlier value could be deleted by a collector
that had already seen it unreferenced.

## The scrub's rate

A fixed byte rate suits no two repositories: 4 PB in 30 days is 1.5 GB/s, which would read a small
repository without pause. So the limit is a fraction of one thread, raised when a pass would exceed 30
days. Packs are read in the order of their `chunks` keys, which survive repacking. A receiver advances
the shared cursor before it reads, so no two read the same batch; a crash postpones at most 1 GiB to
the next pass.

A record of damaged packs holds 64-bit hashes of their keys in a bitmap, which is stored by reference.
A list of keys would have needed a limit, and the loss of a disk exceeds any limit.
