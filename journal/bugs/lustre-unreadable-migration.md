# One migrated file failed every window

**Found by** a model tester that read the adapter against Lustre's source.

**Symptom.** No point followed `lfs migrate -m` of a file that was unreadable, or of files with over 32 MiB of extended
attributes in all.

**Cause.** The coordinator read all migrated inodes in one call to learn their types, and handled no error. The simulator
never migrates.

**Fix.** It halves a batch that is too large. An inode that it cannot read counts as a directory, which costs one empty
listing. If its links are unreadable too, the window lists the changed inodes of the MDTs, as after a missing record.

**Tests.** The tests of migrated files in `tests/source/test_lustre_unreadable.py`, and on Lustre
`test_file_on_a_stopped_ost_is_migrated_and_its_mdt_restarts`. The large batch has run only on mocks: the emulated guest
migrated about 50 of 600 files with a 60 kB attribute in 200 s, and logged errors of its update log.
