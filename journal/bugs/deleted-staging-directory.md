# `restore` exited with 0 after its staging directory was deleted

**Found by** a model tester of the operator's tools.

**Symptom.** A cleanup deleted `.fidsync-staging-*` during a restore on one host. It printed "other hosts have finished the
restore" and exited with 0, with a quarter of the files.

**Cause.** A host took the absence of that directory for the end of the restore. Its own missing record also restarts it, which
looked like a pause.

**Fix.** Until the last step, the root of a restore has the mode 1700, and a host that finds it so without a staging directory
fails. A host whose lease has not expired also needs to see the time that the last step sets. A merge leaves no such trace, so it starts
again, unless the host's lease has expired. A relative time counts from the start of the command.

**Failed attempt.** The first version compared a single file's time after a pause too, and relied on the mode alone for a directory. A
model tester of the fix showed a false error after the file had changed in a newer point, and exit code 0 in a directory of another
owner. A repeated merge also moved the start of `--deleted-since`.

**Options.** An attribute on the root would fail on Lustre without `user_xattr`. A host that has run tasks could insist on the
leader's result, but that knowledge ends with the restart.

**Limit.** The exit code is still 0 if the directory is deleted while the only host is paused for over 10 seconds, unless the root has
that mode. The destination then equals one in which another host has finished, and users have deleted files. An `rm` that is inside a
staged directory can also go on deleting there after the merge has moved it, and after any check.

**Tests.** `test_deleted_staging_directory_is_no_finished_restore` and
`test_merge_starts_again_if_its_staging_directory_is_deleted` in `tests/recovery/test_resumption.py`. The remainder is in
`tests/known_issues/test_hosts.py`.
