# Points lacked SELinux labels

**Found by** a model tester that read the adapter against Lustre's source.

**Cause.** The agent read the attributes that `listxattr` names. Lustre answers that from a cache that omits labels.

**Fix.** The agent also asks for `security.selinux` and `security.SMACK64`.

**What remains.** Lustre returns a label only to a client that runs that security module
(`ll_security_secctx_name_filter`). Other clients cannot even tell that a label exists, unless their attribute cache is off,
so the manual requires the module on the agents' clients.

**Cost.** Two more system calls per inode. Without the module they call no server.

**Test.** `test_selinux_label_is_read`, on a mock. The guest has no SELinux policy.

**A second look for a fix.** In `llite/xattr_security.c`, the filter returns `EOPNOTSUPP` for both label names from the client's own state, before any request, so no
way of asking on such a client helps. The metadata server's agent could read labels from the ZFS stream, but that stream has no inodes that are merely walked or compared.
Refusing clients without a module would stop every site that has no labels.

**An attempt to detect the labels.** `experiments/uncached_xattrs.patch` sets `xattr_cache` to 0 on the client of each snapshot, so that `listxattr` should name a label that the client cannot read. It has not run on Lustre, and its
test covers only the reader: on a mock that lists the label and answers `EOPNOTSUPP`, the inode was unreadable instead of silently incomplete.

It was rejected because an unreadable inode is not replicated at all. A site whose files all have labels would lose its backup of the data for the sake of labels that it still could not read. Each attribute of each inode would also cost a
call to the metadata server, at every site. [`check` warns](unreported-lustre-client-settings.md) of such a client. `status` does not, because that alert would be permanent at each site without labels.
