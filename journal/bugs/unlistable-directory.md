# A directory with damaged entries stopped all points

**Found by** a model that fixed the same stall for foreign directories on Lustre.

**Symptom.** Each window that had to list the directory failed, so one directory ended replication after any lost record or
`resync`.

**Cause.** The list task let `UnreadableFileError` escape, and the plan was abandoned.

**Fix.** The task bisects its directories and reports the unlistable ones, and the step lists the others again. The walk
keeps the unlistable ones as missing, a state in which a subtree is already pending and its records are ignored. The alert
`files_unreadable` names them.

**Wrong guess.** An earlier note expected that a task would have to withdraw the rows that it had written. Its runs are only
partial sums, so dropping the result is enough.

**Cost.** While such a directory exists, windows do not overlap their steps, and each bisects the listing again. After the
repair its whole subtree is compared.

**Tests.** `tests/sender/test_unlistable_directories.py`, and the fault `toggle_unlistable_directories` of the simulation. It
has run only on the in-process source.
