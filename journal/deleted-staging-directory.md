# `restore` exited with 0 after its staging directory was deleted

**Found by** a model tester of the operator's tools.

**Symptom.** A cleanup deleted `.fidsync-staging-*` during a restore on one host. It printed "other hosts have finished the
restore" and exited with 0, with a quarter of the files.

**Cause.** A host took the absence of that directory for the end of the restore. Its own missing record also restarts it, which
looked like a pause.

**Fix.** Until the last step, the root of a restore has the mode 1700, and a single file lacks its time. A host that finds either
without a staging directory fails. A merge has no such trace, so it starts again, unless the host's lease has really expired.

**Options.** An attribute on the root would fail on Lustre without `user_xattr`. A host that has run tasks could insist on the
leader's result, but that knowledge ends with the restart.

**Limit.** A merge still exits with 0 if the directory is deleted while its only host is paused for over 10 seconds. The
destination then equals one in which another host has finished, and users have deleted files.

**Tests.** `test_deleted_staging_directory_is_no_finished_restore` and
`test_merge_starts_again_if_its_staging_directory_is_deleted` in `tests/recovery/test_resumption.py`. The remainder is in
`tests/known_issues/test_hosts.py`.
