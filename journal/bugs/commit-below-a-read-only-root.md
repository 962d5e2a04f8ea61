# A restore onto Lustre silently skipped its commit

**Found by** a model that listed the documented limits.

**Cause.** The [commit](lustre-durability.md) creates a volatile file on each target, in the destination's root. It ignored a `PermissionError`, because another host can
have given the root its final mode. A user who could not write there therefore recorded progress that was not durable.

**Fix.** The error is raised. A restore or mirror then commits through its staging directory, which it can always write, and skips the commit only if that directory is
gone, since the update has then ended. `fsync` on each file was rejected before.

**Later.** An OST that accepts no new object is [committed through an earlier file](lustre-durability.md).

**Test.** `test_read_only_root_is_committed_through_its_staging_directory`, on a mock. It has not run on Lustre.
