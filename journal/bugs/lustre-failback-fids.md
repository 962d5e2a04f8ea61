# A failback lost the FID of a symlink, and of a long path

**Found by** a model tester that read the failback against Lustre's source.

**Symptom.** The failback reported that another client had modified the source, although none had.

**Causes.** A pass moves removed entries to a staging directory. If that is on another MDT, Lustre gives a symlink with one
link a new FID. And the writer found each inode by its path, which Lustre does not report beyond `PATH_MAX`.

**Fix.** The writer moves a symlink with `link` and `unlink`, which keep the FID. An interruption between them leaves a
second name in the staging directory; by reading, the next pass removes it or moves it aside. An inode without a path is opened below `.lustre/fid`.

**Tests.** `tests/recovery/test_mount_executor.py`, and on Lustre `test_failback_to_the_former_primary` and
`test_failback_writer_modifies_a_directory_beyond_path_max`.
