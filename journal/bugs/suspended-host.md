# A resumed virtual machine rejoined a shared restore with its old tasks

**Found by** a model that listed the documented limits.

**Cause.** Its clock had stopped, so its timer had not fired. Its next renewal recreated the record that the others had
removed, and it continued without limit, even as a second leader.

**Fix.** A renewal first reads the host's own record, and ends the process if that is gone.

**Still open.** It can write until that renewal, up to a second, and its workers for three more. No complete fix exists:
the guest cannot observe the pause, a check before each write leaves the same gap, and POSIX cannot revoke an open
descriptor of another host.

**Cost.** One read per renewal.

**Test.** `test_host_that_the_others_have_removed_does_not_rejoin` in `tests/recovery/test_hosts.py`.
`tests/known_issues/test_hosts.py` has an expected failure.
