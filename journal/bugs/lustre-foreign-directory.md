# A foreign directory stopped all points

**Found by** a model tester that read the adapter against Lustre's source.

**Symptom.** Any user can run `lfs mkdir --foreign`. Every window that listed the directory then failed.

**Cause.** Lustre answers `readdir` on it with `ENODATA`.

**Fix.** If a listing fails and the directory's layout is foreign, it has no entries; Lustre refuses to create any. The
same layout was also parsed as a striping and as a migration flag, from bytes that the user chooses. It no longer is.

That fix passed on mocks, but on Lustre the directory stayed pending: it has no attribute `trusted.projid`. The project ID
now comes from `FS_IOC_FSGETXATTR`.

A directory whose entries are damaged [is pending](unlistable-directory.md).

**Tests.** `test_only_a_foreign_directory_is_empty_if_its_listing_fails`, and on Lustre
`test_foreign_directory_and_empty_data_on_mdt_file`.
