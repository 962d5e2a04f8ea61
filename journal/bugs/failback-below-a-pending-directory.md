# A failback deleted files that a partial point could not restore

**Found by** a model tester of the fixes of failback.

**Symptom.** After `promote --mirror --partial`, a file below a pending directory was deleted from the primary, with exit
code 0, and no restore of any point had it. After `restore --partial`, the pending files that it had omitted were deleted
too, and only the last complete point had them.

**Cause.** A file counted as replaceable if its own rows were in the base. For an ordinary directory the base is the last
complete point, which has no pending rows.

**Fix.** Before a file is deleted or overwritten, the pass checks that a restore can reach it in the base and, for an
ordinary directory, in the last point. Otherwise it is moved aside as `pending`.

**First version.** A model tester of this fix found that it missed the files that only the last point excludes, which a restore
omits or empties too. They now count as pending.

**Options.** Leaving such a file in place would undo a job's deletion if the directory was restored from the complete point,
and nothing records which point that was.

**Cost.** A pending file that a job has deleted or changed takes space under `/fidsync-unreplicated-N`.

**Tests.** `tests/recovery/test_failback_pending.py`.
