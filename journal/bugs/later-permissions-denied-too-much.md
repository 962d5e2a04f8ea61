# `mount --all` denied users files that they may use

**Found by** a model tester of recovery, in the check of later permissions.

**Cause.** The check read the newest point without omitting lost runs, so a loss there gave users `EIO` in intact older
points. It also required read permission for the `open` of an `execve`.

**Fix.** It omits a lost run once the manifest shows that no collection has removed it, and it requires execute permission if
the kernel sets its flag for `execve`.

**Regression.** A change of permissions that only a lost run recorded then [protected no older point](permissions-in-a-lost-run.md).

**Test.** `test_user_reads_and_executes_files_of_an_older_point` in `tests/recovery/test_mount.py`.
