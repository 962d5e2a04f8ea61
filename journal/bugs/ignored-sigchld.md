# An ignored SIGCHLD hid the exit codes of child processes

**Found by** a model that reviewed the supervisor of `restore`.

**Symptom.** If the parent process ignored SIGCHLD, `restore`, `mirror`, `verify` and `promote` failed with `ECHILD` whatever
their result. By reading, an agent would also have taken each failed `zfs` or `lctl` command for a success.

**Cause.** The disposition survives `exec`. The kernel then discards exit statuses, and `subprocess` reports 0.

**Fix.** Every command restores the default disposition first.

**Test.** `test_command_reports_its_exit_code_if_the_parent_ignores_sigchld` in `tests/cli/test_main.py`.
