# Mounting a point

## Binding

The first mount used mfusepy, which is pure Python and addresses files by path, because pyfuse3 has no
wheels. Each hard link was its own kernel inode, and node IDs started again at each mount, so neither an
overlay's index nor an NFS export could work. `find -ls` over 103,932 entries took 29 s of the server's CPU time.

The mount now uses pyfuse3, as the extra `mount`, so that `pip install .` still needs no compiler. The node ID
is the FID. What its interface lacks, and the response:

| Limit | Response |
|---|---|
| Every listing is `READDIRPLUS`, but a damaged entry has no attributes | It gets a negative size. The kernel lists it, refuses to cache it and sends a `FORGET`. Node ID 0 was rejected, because it is also `d_ino`, which older glibc skips. |
| `read` receives no inode, so `open` cannot be omitted | A small file costs three requests. |
| `max_background` cannot be set, so 12 reads are in flight at most | `open` waits for a small file's data, because opens are not limited. |
| It does not report whether the kernel enforces ACLs | The kernel's version decides. |
| Another exception than `FUSEError` leaves a request unanswered | Every handler converts it to `EIO`. |
| There is no `lseek` | There is still no `SEEK_HOLE`. |

[Speed of the mount](mount-speed.md) has the read-ahead and the caches.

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

Two lower layers with the same UUID, here null, make the kernel ignore stored handles. Overlays from the time of the
path interface keep those options, because their handles name other files.

New overlays have `index=on`, which keeps hard links together. Stable handles were not enough for that:

| Attempt | Result after a remount, on Linux 7.3 |
|---|---|
| FIDs as node IDs | The first `stat` of a copied file passed, and the second gave `ESTALE`. The overlay keeps the disconnected dentry of the decoded handle, and its revalidation fails. |
| Answering a lookup of `/`, that dentry's name | The same. A trace showed that the kernel rejects the dentry without any request. |
| Answering each handle with `ESTALE` | Not built. Two links would be two overlay inodes, and by our reading the second could repeat the copy of the data over a write. |
| A child process runs `stat` on the file's path before the handle is resolved | Passed. The kernel then uses the named dentry. It costs a process for each copied file that is looked up without a listing. |

The server needs a descriptor of its own mount for that, so it watches the mount table, and closes it when the overlay has gone.

A handle that the server fails to resolve can lose a write, [at a lookup](../bugs/overlay-unresolved-handle.md) and
[at the mount](../bugs/overlay-index-deleted-at-mount.md). Those entries have the remedies.

The index had two more effects. A change through one name leaves the other names out of the upper layer, so a failback
kept their old data; it now copies those names up first. And the index records the inode of `upper`, so the kernel refused
a copy of the directory; each mount now removes that record.

## All points in one mount

A pin would keep every object of one manifest for the months that this mount runs, and renewing it
for each manifest would write to the repository every second. The mount takes no pin, and repeats a
failed read on the newest manifest. Cached entries and blocks are keyed by point, so they survive.

FIDs cannot be its inode numbers: `diff` would take two versions of a file for the same file. Each point adds a
hash of its ID and cut time. A file handle is resolved by subtracting each point's hash, and searching the few points
that leave a possible FID. Two live files with one number give `EIO`.

FUSE does not tell through which link a file is opened. The check of later permissions accepts any link that the kernel has
looked up, but with several it also checks the point's own permissions along that link. Otherwise one link would pass the old
permissions and another the new ones.

## Permissions that only pruned points had

Compaction keeps the tombstone of a name with its point ID. If that precedes the deletion of the inode, the file was moved to an
unknown place, and only its owner can read it. That also denies a file that was renamed within a public directory and then deleted.

A `chmod` before the deletion leaves no such trace. The fix, which is not built, belongs in compaction: keep the last live `inodes`
row before a tombstone, and the inode's last `parents` and `entries` rows, for as long as an older retained point has the inode.
Their point IDs lie in the tombstone's interval, so no view would see them. `LaterPermissions` already reads the last live row.
