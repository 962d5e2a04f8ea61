# `--deleted-since` refused its own directory

**Found by** a model tester of an earlier fix.

**Symptom.** `--deleted-since` refused its own directory.

**Cause.** A newer point had created it with a wider mode.

**Fix.** The access in such points is accepted. No other fix was tried.

**Cost.** Older files get that access, also in a directory that existed.

**Test.** `tests/recovery/test_merge.py`.
