# Review before release 0.1

## Problem

Fault tests find only the faults that they inject. A model that had not written them read the
replication cycle, the repository, restore, mirror and failback for other ways to a wrong result, and
compared library calls with the libraries' documentation or source. This review did not cover the
Lustre adapter, the simulator's servers or `verify`.

## Defects

| Defect | Evidence | Resolution |
|---|---|---|
| A repository rolled back while a plan was open accepted a publication whose runs no longer existed. | Reproduced | The receiver checks the plan's objects before it publishes. |
| After a crash between a step's last checkpoint and its completion, a resumed restore applied the old resume key to later steps. It succeeded with files missing. | Reproduced | The key is reset. |
| A mirror's index was not bound to its tree. After one start with the destination unmounted, the old tree counted as current. | Reproduced | A different destination is refused. |
| A metadata server restored from a backup stopped replication only until its reused indexes passed the published ones. | Read | A lower index forces a full comparison. |
| Truncating a file of many terabytes asked for all its chunk rows in one reply, above the message limit. | Read | Holes are split over tasks. |
| A file that was open at the cut and had only a metadata record could get a new data version without its data. Only OPEN records and the access log prevented it. | Read | Files open at the cut are compared. |
| After an accepted rollback, a mirror that was ahead can keep a chunk that later reverted. | Read | The manifest lists the abandoned points, and such a mirror is refused. |

The restore defect had survived a randomized crash test, because that test crashed before modifying
system calls and never between two checkpoints.

## Assumptions about libraries

| Library | Finding |
|---|---|
| obstore | The order of a listing is not guaranteed, but the newest manifest was taken as the last key. Listings are now sorted. A conditional put never uses a multipart upload, as assumed. |
| mfusepy | It decodes paths as UTF-8 under any locale; both mounts now pass the file system encoding. It also discards rename flags and the handle of `ftruncate`, which `sim mount` overrides. |
| SQLite | Versions before 3.32 allow 999 variables per statement, and restore used 5,000. It now uses 995. |
| pyroaring | Of 400 mutated bitmaps, 341 raised `CorruptDataError` and 59 decoded to usable bitmaps. None crashed. |
| Polars | `hash` is not stable across versions. With different versions at the two sites, a comparison resends unchanged inode rows. That is safe, and was left. |
| ssl | Reads compete for the GIL; see [transport-comparison.md](transport-comparison.md). |

## Maintainability

Vulture reported only callbacks that libraries call by name, and two helpers that nothing inside the
package used. A search for repeated runs of six lines found only imports, parameter lists and field lists.
