# Replicating migrations

## Problem

`lfs migrate -m` changes FIDs. A directory's children and a file's other hard links follow without
records, and later records can still name the directory's old FID. The plain sum of weights is
wrong in all five captured windows (`tests/fixtures/lustre/migration`).

## Options

- **Substitute FIDs everywhere.** Not built. It must rewrite stored entries by child FID, and the
  repository has no such index. It also needs every earlier MIGRT record.
- **List the affected directories in the snapshot**, as a resync does. The repository needs no new
  operation. This is the choice.

The first version listed the old and the new directory, and the parents of a migrated file with
several links. Reasoning about it, not the capture, showed four defects:

| Defect | Fix |
|---|---|
| If the migrated name is unlinked in the same window, the link count is 1, and the other link keeps the old FID. | List the parents of every new FID. A symlink renamed across MDTs now costs one listing. |
| A link added under the old FID and removed under the new one leaves a dangling entry. | Substitute FIDs in the weights of one window, so that they cancel. |
| A migration that began before the first cut has no MIGRT record for its directory. | Ask the snapshot what each parent FID is. If it is gone, list the targets of LYOUT and RMDIR. |
| Aliases were never dropped. | Keep one only while the directory's layout has the migration flag. |

## Records that name a destroyed directory

A plain directory's old FID survives as a stripe of the new directory, so the snapshot can resolve
it. But each stripe caches the FID of its master (`mdd_changelog_ns_pfid_set`), and nothing
invalidates that. Records under a striped source name an old master that no longer exists, and only
the MIGRT record links it to the new FID. The first release stored that link as an alias, and
documented as a limit that the record can precede the first cut.

The limit was understated. On the guest, commit cc9d8eb published a point that did not restore at
all ("FID has no inode"). Reading `mdd_dir.c` showed three more ways to a wrong point, and the guest
confirmed each:

| Change | Point of cc9d8eb |
|---|---|
| `lfs mv`. Without `LMV_HASH_FLAG_FIXED`, `mdd_1sd_collapse` gives the directory a third FID and logs only LYOUT. | Does not restore |
| `lfs rm_entry`, whose UNLNK has the FID 0 | Keeps the entry |
| A symlink and a `chmod` whose records fail (`fail_loc=0x18f`). Lustre reports an error, but keeps both. | Lacks both |

| Option | Verdict |
|---|---|
| Store every directory that a walk finds migrating, and list it until it completes | Not built. It solves one case of four. After a collapse, no flag marks the directory. |
| Start a full comparison | Not built. It would restart in every window while the FID is cached. A directory overwritten without `CLF_RENAME_LAST` would start one too, and by my reading so could an MDT crash, because transactions of two groups interleave their indexes. |
| Read `zfs send -i` of the MDTs when a record names an absent FID that no record removes | Chosen. It stores nothing, and costs other windows one bookmark per MDT. |

The adapter turns a missing index, and an UNLNK without a FID, into a record with a parent that never
exists, so one rule covers all four. Aliases remain as the cheap path for a logged migration.

`tests/sender/migration_model.py` models the cache and the collapse. The old code fails 22 of its 40
random histories; the new code passed 1,000.

The stream's unchanged neighbours brought a surprise: one was a nameless directory from an earlier
`rm_entry`, and `verify` reported its row. Filtering by `fid2path` would remove such rows, but a stale
`trusted.link` would then hide a real change. A reported orphan is the smaller harm. Only LFSCK's own
directories in `lost+found` are filtered, because a healthy file system has them.

## A wrong guess

I expected to read a stripe's `trusted.link` to find its directory. The first run under load stopped
at its first migration: `.lustre/fid` answers EPERM for any stripe, which includes the old FID of a
partly migrated directory. `fid2path` accepts a stripe, so the agent resolves that path and requires
a different FID. Any other EPERM remains an error, and is never read as a deletion.
