# Reading an empty Data-on-MDT file dumped a kernel stack

**Found by** a model tester that read the adapter against Lustre's source.

**Cause.** Asked for the data version of an inode that has none, the MDT starts a transaction to store one. A snapshot's
device refuses that with a stack dump, and the call succeeds.

**Fix.** The agent asks for no version of an empty file with a Data-on-MDT component.

**What remains.** A sparse file that was never written in that component still causes the dump, because the same call
returns the versions of its OST objects.

**Tests.** `test_version_of_an_empty_data_on_mdt_file_is_not_requested`, and on Lustre
`test_foreign_directory_and_empty_data_on_mdt_file`.
