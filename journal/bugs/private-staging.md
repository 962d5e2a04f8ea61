# Root's restore followed a user's symlink

**Found by** a model tester of the guards.

**Symptom.** The owner of a destination created its staging directory, with `index.sqlite` as a symlink.
Root's restore then wrote a database outside the destination.

**Cause.** Only `--skip-existing` checked the owner of a staging directory. The other commands opened
the index and the mailbox by name, and so did a mirror beside its destination.

**Fix.** All of them use `open_private_directory`, which checks the open descriptor, and then reach the
content through `/proc`. An empty destination becomes private while it is filled, because its owner could
otherwise create the directories that receive the files.

**Wrong guess.** A `/proc` path seemed sufficient, but SQLite resolves it and opens each journal by the
real name, which a rename of the staging directory redirects. `sqlite_paths.py` registers a copy of the
default VFS that keeps the path.

Review showed that the owner check also accepts any private directory of root that the destination's owner
renames, which the restore then emptied. A staging directory with a name that fidsync does not use is now refused.

**Cost and limits.** Root cannot continue another user's restore or mirror. A file system that maps owners
or modes is recognized with a probe file; that was not tested on NFS or SMB. A Python whose SQLite is
static and exports no symbols has the owner check, but not the VFS.

**Tests.** The first five of `tests/recovery/test_staging.py`.
