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

## Why aliases are still stored

Asking the snapshot looked sufficient: a plain directory's old FID survives as a stripe of the new
directory. But according to `mdd_changelog_ns_pfid_set`, each stripe caches the FID of its master,
so records under a striped source can name an old master that no longer exists. Only the MIGRT
record links it to the new FID. If that record precedes the first cut, the directory can be stale
until its migration completes; `docs/lustre.md` states this limit. Starting a full comparison for
every unexplained parent was rejected, because a directory overwritten without `CLF_RENAME_LAST`,
which the capture contains, would start one too.

## A wrong guess

I expected to read a stripe's `trusted.link` to find its directory. The first run under load stopped
at its first migration: `.lustre/fid` answers EPERM for any stripe, which includes the old FID of a
partly migrated directory. `fid2path` accepts a stripe, so the agent resolves that path and requires
a different FID. Any other EPERM remains an error, and is never read as a deletion.
