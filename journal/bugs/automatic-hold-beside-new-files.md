# New files hid a mass overwrite

Found by a model tester of the operator's tools.

## Symptom

All 600 recent files of a directory were overwritten while a job created 400 there. There was no hold
and no alert, and retention pruned the clean point.

## Cause

A subtree is examined when its counter is large enough. To keep the counters of jobs at zero, each new
file subtracted 2 from it. The rule itself lets one new file offset one deletion, and no overwrite.
So the counter also hid 600 deletions beside 280 new files, and replacements under the same name.

## Fix

The counter follows the rule: writes, plus the larger of the replacements and the deletions less the
unrelated new files. It is computed for each ancestor and comparison, and never decreases. A weight of 1
instead of 2 would still have let 600 new files hide the overwrite.

## Cost

A subtree whose closed files are appended to or patched is now examined, about once for each 2.5% of all
entries that change in it, and at most once for 150 changes. That is rare in a large tree, but can be
every detection step in a small, busy one (see [mass-changes.md](../decisions/mass-changes.md)). It was not measured.

## Test

`test_new_files_in_the_same_subtree_do_not_hide_a_mass_change` in `tests/repository/test_mass_changes.py`
