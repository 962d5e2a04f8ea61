# A restored symlink got the project of its directory

**Found by** a model that reviewed the documented limits.

**Cause.** Projects were read and set with an ioctl on the inode, and a symlink or special file cannot be opened for one.

**Fix.** Lustre has `LL_IOC_PROJECT`, which takes a directory and a name. It also works in `.lustre/fid`, where the agent
reads by FID. Other file systems have no such call.

**Cost.** Each symlink and special file has one more extended attribute in the backup, and costs the agent one more lookup.
For those that an earlier release replicated, `verify --against-source` reports that attribute until a `resync`.

**Tests.** `test_symlink_gets_its_project_on_lustre` with a mock, and `test_restore_and_mirror_keep_the_properties` on
Lustre.
