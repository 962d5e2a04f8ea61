# Failback missed writes through a mapping

**Found by** a model tester of failback. A job kept its output mapped during `failback --pre-copy`, and wrote to the
same pages afterwards. The last pass reported 0 copied entries, and the restarted mirror replaced the only correct copy.

**Cause.** A pass trusted any change time that was 3 s old. Linux updates it in the page fault that dirties a clean
page, so further writes to a dirty page leave no trace until write-back, about 30 s later on ext4.

**Fix.** A pass calls `syncfs` on each file system of the tree before it reads data there, which write-protects the
pages. It trusts only change times from before that flush. tmpfs, ramfs and hugetlbfs have no write-back, and on tmpfs a
write after a read fault never updates the time. That also defeated the comparison with a mirror's index, without any
pre-copy. There, every file that is not empty is hashed. Signatures that an earlier release recorded are ignored.

| Option | Why not |
|---|---|
| `fsync` of each file before it is read | One server commit per file on Lustre. Not measured. |
| Hash all output again in the last pass | The outage would grow with the jobs' output, which a pre-copy is meant to prevent. |

**Cost.** One `syncfs` per pass. A file that changes after a pass has begun is hashed again by the next.

**Not checked.** A mapping on another client of a network file system. By design, a read revokes that client's lock on
Lustre, and an NFS server updates the time when the data arrives.

**Tests.** `test_write_through_a_mapping_after_a_pre_copy_is_copied` and
`test_write_through_a_mapping_on_a_tmpfs_mirror_is_copied` in `tests/recovery/test_failback.py`.
