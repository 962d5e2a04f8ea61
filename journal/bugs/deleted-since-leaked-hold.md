# A `--deleted-since` that another host finished left its hold

**Found by** a model tester of `restore`.

**Symptom.** After the leader was killed and a host with another name finished, `restore:host-a:...` kept a point for good.

**Cause.** Each part of the command discarded the saved state, which has the only record of the label. The new label is
derived from the host name.

**Fix.** The hold of a saved state is released before that state is discarded. The fallbacks of `promote --partial` use the
same code. No other fix was tried.

**Test.** `test_another_host_releases_the_hold` in `tests/recovery/test_deleted_history.py`.
