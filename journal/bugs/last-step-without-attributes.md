# A restore could not resume in its last step without `user.` attributes

**Found by** a model that listed the documented limits.

**Cause.** The marker of that step was only an extended attribute.

**Fix.** If the attribute cannot be stored, the marker goes to `$XDG_STATE_HOME/fidsync`. An earlier design rejected a
file outside the destination because a stale one could match another directory, so this one includes a hash of the
names, inode numbers and change times of the root's entries.

**Limit.** Only a host that can read that file resumes.

**Test.** `test_last_step_resumes_without_extended_attributes` in `tests/recovery/test_resumption.py`.
