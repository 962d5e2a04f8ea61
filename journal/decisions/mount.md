# Mounting a point

## Binding

pyfuse3 addresses files by inode, which suits FIDs, but it has no wheels, so installing it needs a
compiler. mfusepy is pure Python and addresses files by path. It was chosen for installation alone.
The costs: each hard link is its own kernel inode, and there is no `lseek`, so no `SEEK_HOLE`.

`find -ls` over 103,932 entries took 29 s of the server's CPU time. Reading 1,000 files of 1 KiB
took 3.9 s of CPU with one chunk query per file, and 2.6 s once a query also fetched the small files
among 64 neighboring FIDs. The mount suits large files; `restore` suits many small ones.

## Overlay

The kernel's overlay needs no further package, and `redirect_dir` lets it rename a directory. It
also stores the lower file handle of each file that it copies, and FUSE node IDs start again at
each mount.

| Attempt | Result after a remount |
|---|---|
| `redirect_dir`, `metacopy`; the test changed only modes | Passed, which hid the problem. |
| `redirect_dir` alone, because an older kernel's source ignores handles without `metacopy` | `stat` failed with `ESTALE` on Linux 6.18. |
| `redirect_dir`, `metacopy`; the test writes data | `ESTALE`. |
| The same, with an empty ramfs as a second lower layer | Passed. |

Two lower layers with the same UUID, here null, make the kernel ignore stored handles. `index=on`,
which keeps hard links together on a copy, depends on those handles and therefore stays off.

## All points in one mount

A pin would keep every object of one manifest for the months that this mount runs, and renewing it
for each manifest would write to the repository every second. The mount takes no pin, and repeats a
failed read on the newest manifest. Cached entries and blocks are keyed by point, so they survive.

FIDs cannot be its inode numbers: `diff` would take two versions of a file for the same file.
