# Layouts, project IDs and flags

## Problem

A restore gave every file the destination's default layout and project 0. With one stripe, a large file can
fill its OST, and no project quota applies.

## Where to store them

| Option | Outcome |
|---|---|
| The raw `lustre.lov`, `trusted.lmv` and `trusted.dmv` | Rejected. They name objects, so each file has its own value of 24 bytes per stripe. Lustre also ignores most of them in `setxattr`, without an error. |
| Columns of `inodes` | Rejected. Every schema, message and comparison would change, and an overlay would not carry them through a copy-up. |
| One extended attribute in JSON, without objects and defaults | Chosen. The format is unchanged, and few distinct values exist. |

## What the Lustre source showed

- `lustre.lov` of a directory without a default returns the root's. Replicating that would pin the default in
  every directory, and one change at the root would alter them all without a record. It counts only if
  `trusted.lov` is listed.
- `trusted.projid` is answered from the client's cache. Only `FS_IOC_GETFLAGS` calls the MDT, so a file costs one
  more round trip, on the descriptor that the data version already needs.
- EXDEV depends only on the inherit flag of the *target* directory, so moving into a staging directory works.

## Flags in a mirror

Reading the flags before every rename and unlink would add a round trip to each. The call is instead repeated
after EPERM or EXDEV, with the flags cleared. The first test failed in the removal of the staging directory,
which still had a link to a file that was immutable again. That link is now removed before the flag is set.
