# A failback listed a modified file as `damaged`

**Found by** a model tester of recovery, by reading.

**Cause.** Lost data took precedence, so the list hid an unreplicated write. After a recorded loss of a run, the reverse
happened: an unchanged file was listed as `modified`.

**Fix.** A file is `damaged` only if its data version is that of the point, or if the point has lost that version.

**Test.** `test_modified_file_is_not_listed_as_damaged` in `tests/recovery/test_failback_damage.py`.
