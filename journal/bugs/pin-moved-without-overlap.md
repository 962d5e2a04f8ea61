# A pin could move without an overlap

**Found by** a model that read the code, and then wrote the test.

**Symptom.** If the first five writes to a pin's new key failed, the old key was deleted directly after the sixth. A listing that is not atomic
could miss both, and the collector would delete the reader's objects. The test shows the missing overlap; no such listing was observed.

**Fix.** The old key stays for five successful renewals.

**Tests.** `tests/repository/test_key_rotation.py`.
