# A resumed restore counted deleted files as restored

**Found by** a model tester of the commands' reports.

**Symptom.** After a full disk and `rm -rf DESTINATION/*`, the repeated restore omitted files silently.

**Cause.** It trusted its checkpoint, and had discarded the names of the small files that it had written.

**Fix.** The index keeps written batches. A resumed restore starts again in an empty destination, and
otherwise names each absent entry. Checking only directories was rejected, because an operator frees space by
deleting large files.

**Cost.** The index keeps each name until the end, and after a resumption or a change of leader, one host
calls `lstat` on every entry. Small files that an older release wrote cannot be checked.

**Tests.** The first two of `tests/recovery/test_resumption.py`.
