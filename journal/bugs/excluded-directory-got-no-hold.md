# The exclusion of a directory got no hold

Found by a model tester of [the fix for files that are moved one by one](mass-deletion-through-an-exclusion.md).

## Symptom

After `mv /project /scratch/` with `paths.exclude = ["/scratch"]`, or after a new pattern `/project`, there was no hold and no alert, and retention
pruned the last point that restores the files. Their later deletion held a point that restored 0 of 400.

## Cause

The detector visited only rewritten inodes, and recognized an exclusion by a null data version. Neither change rewrites a row of the files. Readers
apply the point's patterns by path.

## Fix

The detector applies each point's patterns as readers do, both to select the files of the base and to compare them. To find the files, it lists the
directories of the base below which the later point can exclude more, starting at the root and at each moved directory. They then enter the same
counters and rules as deleted files. A bisection of the retained points finds the one that excluded each.

A first version saw a move only if one window had both names. A full walk after lost records can find them in different windows, in either order. So the
removal of a name from a partial base starts a search too, and a directory that has no path in the base is compared with the last complete point. The alert
can then name a partial point that lacks the directory, and the complete one before it is held with it.

The search stops after 500,000 entries, and the base is then held whatever was found.

| Option | Why not |
|---|---|
| Hold before every new pattern or move | Each `*.tmp` and each small move would raise the alert and use one of the 128 holds. |
| Sample the tree from the root | 2,048 entries per level miss a project of 1,000 files among billions. |
| Search without a limit | A pattern without a `/` needs the whole tree, and retention waits for the detector. |

## Cost

Only where a point has patterns: each comparison reads the entries that changed and the paths of its sampled files. In a tree of over 500,000
entries, a new pattern without a `/` always adds a hold, and so can any change of a list that has a negation.

## Tests

`tests/repository/test_mass_exclusions.py`

**A regression of this fix,** found by a model tester of it. A job that wrote a new directory and moved its previous one to an excluded path got a hold at each step,
although it gets none if it deletes that directory. New files now offset the recent ones of a moved directory as they do deleted ones: `test_new_files_offset_the_move_of_recent_ones`.
The first version offset every exclusion. The next tester showed that `sed -i.bak` with `*.bak` excluded then got no hold, so a renamed file and a new pattern
are not offset: `test_new_files_do_not_offset_other_exclusions`.
