# Points lacked SELinux labels

**Found by** a model tester that read the adapter against Lustre's source.

**Cause.** The agent read the attributes that `listxattr` names. Lustre answers that from a cache that omits labels.

**Fix.** The agent also asks for `security.selinux` and `security.SMACK64`.

**What remains.** Lustre returns a label only to a client that runs that security module
(`ll_security_secctx_name_filter`). Other clients cannot even tell that a label exists, unless their attribute cache is off,
so the manual requires the module on the agents' clients.

**Cost.** Two more system calls per inode. Without the module they call no server.

**Test.** `test_selinux_label_is_read`, on a mock. The guest has no SELinux policy.
