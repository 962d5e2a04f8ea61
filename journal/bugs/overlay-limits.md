# Hard links and long renames in a writable mount

**Found by** a model that listed the documented limits.

**Hard links.** A change separates a file from its other links. The overlay keeps them only with `index=on`.
`ovl_get_index_name` in the kernel's `fs/overlayfs/namei.c` names the shared copy by the lower file's handle, and
`fuse_encode_fh` builds that handle from the node ID and the generation, not from `st_ino`. libfuse's path interface
gives each name its own node, and other nodes after a remount. So no mount option fixes it. A server on the low-level
interface, with FIDs as node IDs, could, but would replace the mount's implementation. Linking all such files in the upper
layer beforehand needs a scan of every inode before the mount. Neither was built. An attempt with `index=on` and the point as the only
lower layer mounted, but the other link still had the old data.

**Renames.** A rename to another directory stores the old path as an absolute redirect (`ovl_need_absolute_redirect` in
`fs/overlayfs/dir.c`). `ovl_get_redirect` builds it in a buffer of `ovl_redirect_max + 1` bytes, and returns `EXDEV` if it
does not fit, before the lower file system is asked anything. That variable is a parameter of the whole host, 256 by
default, and the function reads no setting of the mount. So no fix is possible within the mount. fidsync does not change
the parameter, and a larger value was not tested. Without redirects, `ovl_can_move` refuses every directory of the point.
`mv` falls back to a copy.

**An attempt with short aliases.** The kernel's path ends at the first ancestor that has an absolute redirect, so the mount could give each deep directory a short second name.
`experiments/overlay_redirects.py` tries that on plain directories, with a parent whose name has 200 bytes, on Linux 7.3:

| Redirect of the parent to `/a` | Name of the renamed directory | Result |
|---|---|---|
| None | 10 bytes | Renamed |
| None | 100 bytes | `EXDEV` |
| In a lower layer | 100 bytes | `EXDEV` |
| In the upper layer | 100 bytes | Renamed |
| In the upper layer | 255 bytes | `EXDEV` |

Only a lower layer can be served on demand. The upper one would need every deep directory before the mount, which takes a scan of the point. A failback would take those redirects for
renames, and the longest names would still fail. So it was rejected.

**Later.** The mount moved to the low-level interface, which [fixed the hard links](../decisions/mount.md#overlay).

**Tests.** `tests/recovery/test_mount_links.py`, and the expected failure in `tests/known_issues/test_mount.py`.
