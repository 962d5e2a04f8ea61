# A failback gave the primary's directories placeholder attributes

**Found by** a model developer, in a test of lost `inodes` runs, and independently by a model tester of recovery.

**Cause.** A restore or mount shows a directory whose row is lost with root as its owner and mode 700. The pass took that
for the tree's version. Without any surviving row it also replaced the directory, and listed its files as `created`.

**Fix.** The source's directory can be claimed although its row is lost. If the tree has the placeholder mode, the source
keeps its attributes, and the path is listed. A first attempt skipped only the attributes, which missed the replacement.

**Test.** `test_damaged_entries_that_stay_are_listed` in `tests/recovery/test_failback_damage.py`.
