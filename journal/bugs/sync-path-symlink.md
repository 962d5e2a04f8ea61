# `sync --path` confirmed a path below a symlink

**Found by** a model tester of the window, and one of client histories.

**Symptom.** The command exited with 0 at once, although the file was pending or excluded.

**Cause.** The source follows symlinks and found the path. The backup follows none, found it absent, and an absence
counts as exact. A path that was renamed between the check and the cut had the same effect.

**Fix.** The receiver resolves the path in the point that it is about to return, and refuses one that is absent or has
no data there. It follows a final symlink too, because `sync --path /latest` means the run and not the link.

**Options.** Resolving the path in the source would leave the race with the cut, and the source interface cannot read a
symlink's target.

**Cost.** A dangling symlink is refused. So is an absolute target, whose meaning depends on the client's mount point.

**Test.** `test_sync_confirms_only_the_replicated_target_of_a_symlink` in `tests/sender/test_path_rules.py`.
