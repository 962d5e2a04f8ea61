# An unreadable inode under `paths.exclude` stays pending

**Found by** a model that reviewed the documented limits. The attempt below failed, and the limit remains.

**Symptom.** Points stay partial because of a file that no restore would write.

**Attempt.** The inode got the empty placeholder of `fidsync exclude` if all its links were excluded, both as a file and
as a directory, and it had no entries. Each later window read it again. Points became complete.

**Why it was undone.** A complete point has the true attributes of excluded paths, which `ls` and `diff` show. The
simulation's checker reported the placeholder's size and mtime as a violation of consistency, and it was right. The link
count is unknown too, and Lustre lists only some links of a file that has many, so an included link could be missed.
`fidsync exclude` is the operator's decision to accept both; a pattern is not. A fix needs a new kind of row, for an inode
whose attributes are unknown in a complete point, which every reader would have to handle.

**Test.** `test_unreadable_file_of_an_excluded_path_leaves_points_complete`, an expected failure.

**Directories.** A model tester of the core showed the same for a directory, which `fidsync exclude` refuses. Its placeholder would be
a file, and would drop the readable entries below it.

**A consequence.** If a new pattern matches a file while its attributes are unreadable, its earlier pending ranges stay, and a job
reads them once it can. Seed 103314 of the simulation, with `--directed --add resync_deep_directory`, reports that read.
