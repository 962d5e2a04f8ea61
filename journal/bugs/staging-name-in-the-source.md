# One name in the source stopped a mirror

**Found by** a model tester of the guards.

**Symptom.** After `mkdir .fidsync-staging-INODE` in the source, the mirror "equalled" a point without that
directory. After the `rmdir`, every update and promotion failed with `EINVAL`.

**Cause.** The name was predictable, and no plan distinguished that entry from the staging directory. The
saved plan renamed the directory into itself.

**Fix.** Each update of a mirror draws a random name after its point was cut, so it copies such an entry
like any other. The hosts of a restore need a fixed name to find each other, so a restore reports the entry
as lost. After an upgrade, the first update lists the root again, and a saved plan skips that removal.

**Failed attempt.** The first version dropped the name at the end of an update, so the restore within
`promote --partial` used the fixed one and refused the user's directory. The new test showed that.

**Tests.** The last three of `tests/recovery/test_staging.py`.
