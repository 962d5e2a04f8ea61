# `restore` succeeded although its files were deleted meanwhile

**Found by** a model that listed the documented limits. A purge of old files does this, because restored files have old times.

**Cause.** Only a [resumed restore](resumed-restore-deleted-files.md) checked its entries, on one host, and no merge did.

**Fix.** Every restore ends with that check, as tasks for the workers of all hosts. A merge checks its staged tree. The check calls `access`,
because `lstat` on Lustre asks the storage servers for the size. A special file that the destination refused is not named again, and a
directory that denies its owner access is not checked.

A merge whose [staging directory was deleted](deleted-staging-directory.md) during a pause now fails if its hold still exists, because
a host that finishes releases the hold first.

**Cost.** 300,000 empty files, which is the worst case, to tmpfs with two workers on shared cores, alternately: 6.8, 6.6 and 6.0 s before, and 7.3, 6.1 and
6.2 s after. That is within the noise. It was not measured on Lustre, where each entry can cost a request to a metadata server.

**What remains.** A deletion after the check of that entry, a change of content, and a paused merge that has no hold yet or cannot take one.

**Tests.** `tests/recovery/test_interference.py`.
