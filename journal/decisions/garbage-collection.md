# Garbage collection without a listing

## Problem

Mark and sweep listed every object, 330 million at 4 PB, and read the pack usage of every overlapping
run for each 200,000 of them. It had no cursor. Without garbage, a pass took 0.04 to 0.07 s of CPU time
at 10,000 packs and 0.59 to 0.68 s at 100,000.

## Options

Only the last was built. The others were rejected on paper.

| Option | Drawback |
|---|---|
| Every commit adds rows to a `packs` table | Every writer needs a hook, and a lost run of that table turns into a false count of zero. |
| Diff consecutive manifests; queue dead packs until older pins end | An open plan can refer to a dead pack again, so entries need birth and death numbers and a second check. |
| Count references from the union of all roots | The ledger lists the counted runs, about one per million rows, and is rewritten by each pass. |

The union keeps the invariant of mark and sweep: what no root refers to is garbage forever. So a count
of zero needs no queue, and a pin holds exactly its own objects. The ledger names the runs that it has
counted and is outside the manifest. It therefore adds no commits, survives a rollback that reuses
sequence numbers, and can be discarded at any time.

The table is copy-on-write segments, not a tree of levels. Pack keys are ordered by time, so most changes
fall in the last segment. Deletions scattered over all ages rewrite one segment each, at worst.

## Result

CPU time of three passes that each delete 1,000 packs, from `benchmarks.maintenance collection`:

| Live packs | Mark and sweep | Ledger | Ledger, without garbage |
|---|---|---|---|
| 10,000 | 0.22 to 0.23 s | 0.21 s | 0.005 s |
| 100,000 | 0.64 to 0.77 s | 0.39 to 0.45 s | 0.005 s |

The ledger's time still rises because all packs are in the one run that compaction rewrote. That part is
bounded by the size of a run. Nothing above 100,000 packs was run.

## Mistakes

- A run that a listing found was deleted at once. A concurrent pass with older roots could have just
  counted it, and would then force a recount. Runs are now deleted only after the ledger is saved.
- The test that damages random ledger objects found that a lost segment stopped the choice of packs to
  repack for good, if no pass had a reason to read it. That reader now starts the recount too.
- Treating ESTALE as a missing object would skip a pin that its reader had just replaced. It now counts as
  missing only if the path is gone.
- With maintenance in a child process, the serving process no longer read each manifest within 2 s, which
  the repository clock requires. It now polls.

## A full disk

A limit on free space alone fails when another program takes the rest, so the reserve is real files. One
file was not enough: once deleted, compaction could use all of it and leave none for the commit that
frees space. Hence 16 files and three classes of writers. They are created only near a full disk, so
small repositories on large disks do not pay for them.

In one run of a cluster on a full 48 MiB tmpfs, a point followed 7.6 s after the receiver restarted with
a shorter retention. An upload that failed just after the first fence caused a second, needless one.
