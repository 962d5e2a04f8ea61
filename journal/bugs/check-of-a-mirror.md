# Nothing could tell whether a mirror was modified

**Found by** a model that listed the documented limits. The [first attempt](status-of-a-modified-mirror.md) was reverted, because it repaired what it found and
trusted signatures that the mirror's own renames outdate.

**Fix.** `mirror --check` is read-only. A matching signature proves an entry unmodified, and any other entry is compared with the backup, including its data. So an
outdated signature costs a read and gives no false alarm, and a write that restores the modification time is found.

**Rejected.** Doing this in `--status`, which must answer at once and without the repository.

**Limits.** The mirror must be stopped, because a reader of the index blocks its commits. The check uses the workers of one host, and divides the work by directory.
It does not compare Lustre's layouts, inode flags, device numbers or which names share an inode.

**Cost.** An unmodified mirror of 300,000 empty files on tmpfs took 2.6 to 3.1 s in three runs, with two workers.

**Tests.** `tests/recovery/test_mirror_comparison.py`.
