# `mount --all` ignored a later `chmod`

**Found by** a model that listed the documented limits.

**Cause.** Only the kernel checked access, against the permissions of each point.

**Fix.** `open` and `opendir` also check the last version of each inode on the path, and the same path in the newest
point. Showing the intersection as the mode was rejected, because `cp -a` would then restore a mode that the file never
had.

**Still open.** Attributes stay visible for known names: the kernel caches those for all users. A
[move into a private directory](move-into-a-private-directory.md) was fixed later.

**Cost.** Two lookups per path component for users other than root, cached until the next manifest.

**Test.** `test_later_permissions_protect_older_points` in `tests/recovery/test_mount.py`.
