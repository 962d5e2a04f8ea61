# A mirror took another file system for its own

**Found by** a model tester of the connectors, with two tmpfs mounts.

**Symptom.** With another file system mounted at the destination, `mirror --once` reported that it
equalled the point, and the next update deleted its files.

**Cause.** The index compared only the root's inode number, which is 2 on every ext4 file system.
`--status` compared nothing, a running mirror did not notice a mount over its destination, and a
second empty disk overwrote the saved index of the first.

**Fix.** `is_indexed_tree` also compares the root's birth time and `f_fsid`. If they differ, or an older
index lacks them, one inode with its recorded signature is proof. A root whose change time precedes the
recorded one is an older image.

**Rejected without a trial.** A marker file or attribute makes the tree differ from its point. `f_fsid`
alone can change on reboot on XFS. The birth time alone has whole seconds for the root of ext4.

**Cost.** Refusing a foreign tree costs one failed lookup per indexed entry. An older index is refused
if jobs have changed every inode. One that is in the middle of an update is accepted on weaker
evidence: its staging directory, or a root without foreign names.

**Tests.** The first three of `tests/recovery/test_identity.py`.
