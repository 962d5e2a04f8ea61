# An interrupted `--deleted-since` lost the points that it had not reached

**Found by** a model tester of `restore`. The [first fix](deleted-since-pruned-during-interruption.md) only reported the loss.

**Fix.** A hold whose label ends in `:through-ID` also keeps the later points up to that ID. The command takes one for its range, and saves the
label in the staging directory, so that any host can release it. A merge that ends there releases those of cancelled commands too, whose ranges it
supersedes.

| Option | Why not |
|---|---|
| A field for ranges in the manifest | Earlier releases refuse an unknown field, and `points`, `release`, locks and `copy` would each need it. |
| One hold per point | A range can have thousands, and every manifest would list them. |
| A hold on all later points | An abandoned command would stop retention for good. |

**Cost.** An abandoned command keeps up to an hour of dense points until its hold is released. A receiver of an earlier release keeps only the first point.
The points before the range, from which the data of a pending file can come, are not held.

**Test.** `test_interrupted_command_holds_all_its_points` in `tests/recovery/test_deleted_history.py`.
