# Records were cleared while their file was on a stopped server

**Found by** a model tester of the window.

**Symptom.** Far below the cap, the records of a new file were cleared although the file was pending. Nothing was lost,
because the manifest kept its FID.

**Cause.** Only pending ranges limited the clear, and an inode that cannot be read has none.

**Fix.** The resume position keeps the indexes since which some inode has been unread, and the clear stops there.

**Cost.** While a changed file's storage server is down, the logs grow up to the backlog cap, as they do for an unreadable
file.

**Test.** `test_records_of_a_file_on_a_stopped_storage_server_are_not_cleared` in `tests/faults/test_window_regressions.py`.
