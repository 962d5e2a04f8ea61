# `mount --all` lost the groups of a caller in another PID namespace

**Found by** a model tester of recovery, by reading.

**Cause.** FUSE passes no supplementary groups, and PID 0 for such a caller. The check assumed that it had none. So it denied
a file of one of those groups, and permitted one whose later mode excludes only that group.

**Fix.** Permissions that equal the old ones are not checked again, since the kernel has done that with the real groups.
Changed ones must admit the caller with any groups. The groups in `/proc` count only if that process has the caller's UID
and GID, because `/proc` can belong to another namespace.

**Cost.** Such a caller is still denied if changed permissions admit it only through a supplementary group.

**Test.** `test_caller_in_another_pid_namespace` in `tests/recovery/test_revocation.py`.
