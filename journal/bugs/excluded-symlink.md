# `restore` called an intact symlink empty

**Found by** a model tester of the core.

**Symptom.** After `fidsync exclude` of a symlink or FIFO, `restore` and `mirror` reported it as empty with mode 000, and exited
with 3, also for the point that followed `--remove`.

**Cause.** Reports named every FID of the exclusion, although windows omit only the data of regular files.

**Fix.** A report names only those whose row has no data version.

**Options.** The command cannot refuse these types: a symlink with unreadable attributes needs the exclusion too.

**Test.** `tests/regressions/test_excluded_symlink.py`.
