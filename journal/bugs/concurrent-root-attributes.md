# Two hosts finished a restore at once

**Found by** one failure of `test_all_hosts_of_a_restore_name_the_invalid_links`.

**Symptom.** A host of a shared restore failed with `ENODATA` in its last step.

**Cause.** Every host removes the restore's marker from the root. One listed the attribute just before another removed it.

**Fix.** An attribute that is already absent counts as removed.

**Test.** `tests/recovery/test_root_attributes.py`.
