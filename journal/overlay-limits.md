# Hard links and long renames in a writable mount

**Found by** a model that listed the documented limits.

**Hard links.** A change separates a file from its other links. The overlay keeps them only with `index=on`, which
identifies a lower file by its file handle. libfuse's path interface gives each name its own node, and other nodes after
a remount, so that needs a new server on the low-level interface. Linking all such files in the upper layer beforehand
needs a scan of every inode before the mount. Neither was built.

**Renames.** A rename out of a path over 256 bytes gives `EXDEV`. The limit is `redirect_max` in the kernel's
`fs/overlayfs/dir.c`, a parameter of the whole host without a mount option. fidsync does not change it, and a larger
value was not tested. Without redirects, no directory of the point could be renamed.

**Test.** The expected failures in `tests/known_issues/test_mount.py`.
