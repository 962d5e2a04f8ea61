# Two writers deleted both generations of a state

**Found by** a model that read the code, and then wrote the test.

**Symptom.** Receivers that wrote the scrub's position on both sides of a rotation deleted each other's key, so the pass started again.

**Fix.** A writer that has deleted a key lists them again, and repeats its write if none is left. A reader in between still finds no state.

**Rejected.** Deleting only older generations: after a rollback or a corrupt state, the write index decreases and the newer key would stay forever.

**Tests.** `tests/repository/test_key_rotation.py`.
