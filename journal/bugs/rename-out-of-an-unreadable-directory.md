# A subtree that left an unreadable directory was empty in complete points

Found by a model tester of the core.

## Symptom

The attributes of `/project` were unreadable during the initial sync, and a client moved `/project/run` elsewhere. After the
repair, points were complete and the moved directory was empty. Only `verify --against-source` noticed.

## Cause

A walk drops a directory whose inode it cannot read, and the position remembers it in `unwalked_fids`. The check of renamed
directories considered only the subtrees that a walk still had pending. The walk after the repair no longer led to the moved one.

The simulation makes three inodes unreadable at a time, mostly files, so it had never combined a walk, such a directory and a rename.

## Fix

A renamed directory is walked as missing if its former path is below one of `unwalked_fids`, or is unknown. After lost records, a new
link counts as a rename then, because the backup can lack the former entry. The simulation has the new fault `toggle_unreadable_directories`.

Of 700 seeds from 1000000 with `--directed` and that fault, one had a violation. Seed 1000449 reads two inodes of the idle subtree in two windows, also without this fix.
No directory is unreadable then, and no walk reads them. It has no diagnosis.

## Cost

While such an inode stays unreadable, each window looks up the ancestors of its renamed directories.

## Tests

`test_subtree_that_leaves_an_unreadable_directory_is_copied` and
`test_subtree_that_the_initial_sync_could_not_reach_is_copied_after_a_rename` in `tests/faults/test_walk_regressions.py`
