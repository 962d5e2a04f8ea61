# The rsync failback kept hard links that jobs had separated

**Found by** a model tester of the backup site, by reading.

**Cause.** `rsync -H` creates links, but separates none whose files need no transfer. A later write to one name then changed
the other.

**Fix.** The runbook first copies the names that share an inode on the source but not in the tree. A first version compared
link counts, which also separated an unchanged file from its excluded links.

**Cost.** One more walk of the source, and one `stat` process for each name of a file with several.

**Test.** `test_runbook_replaces_lost_stripes_and_keeps_excluded_data` in `tests/recovery/test_failback_rsync.py`.
