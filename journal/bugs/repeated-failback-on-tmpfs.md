# A repeated last pass missed writes through a mapping on tmpfs

**Found by** a model developer, by reading.

**Symptom.** A last pass [failed after its commit](failback-failed-after-its-commit.md), and a job then wrote to a mapped file on tmpfs.
The repetition exited with 0, which lets a mirror overwrite that data.

**Cause.** The saved summary had only change times, which such a write leaves as they are. The hash of the data was Python's `hash`, which
differs between processes, so it could not be saved.

**Fix.** The data is hashed with BLAKE3, and is part of the saved summary.

**Cost.** None. Each scan already read that data.

**Test.** `test_repeated_last_pass_detects_a_write_through_a_mapping_on_tmpfs` in `tests/recovery/test_failback.py`.
