# `--skip-existing` succeeded over half-written files

**Found by** a model tester of the documented promises.

**Symptom.** A restore to `P/run` was interrupted. `restore --skip-existing P` then exited with 0, and kept files of the right size without their data.

**Cause.** A merge looked for an interrupted restore only in `DESTINATION` itself, and only by its index.

**Fix.** One test applies to the ancestors of `DESTINATION`, to itself, and to each existing directory that a merge enters: an index in the
staging directory, or the mode 1700, which outlasts a deleted staging directory. The first two refuse the command. A directory below is
named, with exit code 3. A root that a merge has created has that mode too, but only whole files, so it is exempt.

**Rejected.** Writing large files under a temporary name would need no test, but small files are not durable before a checkpoint either,
and directories would still lack their attributes.

**Cost.** Two more `lstat` calls per merged directory. An ancestor that really has the mode 1700 is refused until its sticky bit is removed.
A staging directory counts only if it belongs to the owner of its parent or to the user, so nobody can block all restores below `/tmp`.

**Tests.** `tests/recovery/test_interference.py`.
