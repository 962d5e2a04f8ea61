# A listing that failed with a file's OST

**Found by** a model tester that read the adapter against Lustre's source.

**Symptom.** After an MDT restart, one file on a stopped OST or with a lost object failed every window, so no point was
published. A power failure after which one OST stays down was sufficient.

**Cause.** Such a window lists every changed inode that it could not read, because its type is unknown. The agent called
`fstat` to learn the type, and for a regular file Lustre asks the OSTs for the size. The simulator needs no storage
server for entries or links, so no fault test saw it.

**Fix.** Entries, links and paths use `statx` without the size and the times, which calls no OST. The source interface
now says so, and the contract suite checks it on both sources.

**Tests.** `test_entries_links_and_paths_need_no_ost`, `test_entries_and_links_need_no_storage_server`, and on Lustre
`test_file_on_a_stopped_ost_is_migrated_and_its_mdt_restarts`.
