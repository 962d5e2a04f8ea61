# In `mount --all`, a move into a private directory protected no older path

**Found by** a model that listed the documented limits.

**Cause.** Only the directories of the old path were checked.

**Fix.** Each inode of the path must also be reachable by one of its last names, through the last versions of those
directories. For a deleted inode, these are its names in the last point that has it. The owner is exempt, as from the
check of the newest path. An inode without any name is unrestricted, because that is how a deleted open file appears.

**Cost.** One lookup in the parent index for each component of a path that the user does not own, cached until the next
manifest. A shared file that another user has moved to a private trash directory needs its owner or root to restore it.

**Test.** `test_move_into_a_private_directory_protects_older_paths` in `tests/recovery/test_revocation.py`.

**First version.** A model tester of this fix found that a directory counted as reachable if the caller owned it, which exposed another
user's file in it. Only a directory that has passed the check counts now.
