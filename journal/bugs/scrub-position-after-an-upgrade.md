# An upgrade discarded the scrub's position

**Found by** a model that read the code, and then wrote the test.

**Symptom.** After an upgrade, the pass started again, so the data that had been unread the longest waited for up to 30 more days.

**Cause.** Earlier releases store only the position, which did not decode as the state with its schedule, and counted as corrupt.

**Fix.** Both forms are decoded. The rest of such a pass is limited only by its time fraction, as it was before the upgrade.

**Tests.** `tests/repository/test_key_rotation.py`.
