# An unverified copy was dropped, or restored with exit code 0

**Found by** a model that reviewed the documented limits.

**Symptom.** `touch` on a released file removed its only copy from later points. A restore of a copy that could be
outdated exited with 0.

**Cause.** A new mtime counted as evidence of a write, which limited how often an outdated copy was kept.

**Fix.** Only a logged write or another size drops the copy, since either shows that it is not the file's data. Any other
copy is kept, and `restore` exits with 3 when it writes one.

**Cost.** If a write's record was lost, an outdated copy is now kept where the mtime used to reveal it. It is reported as
unverified.

**Tests.** `test_released_file_keeps_its_unverified_copy`, and `tests/recovery/test_unverified_copies.py`.
