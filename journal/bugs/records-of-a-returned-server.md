# Records were cleared while the data of a returned server was pending

**Found by** a model tester of the core under load.

**Symptom.** A file was pending on a stopped storage server. The server returned, a backfill job took over the data, and the
records were cleared.

**Cause.** The pending ranges got the indexes of the window that listed them, which follow the records of the write.

**Fix.** They inherit the indexes at which the file became unread, and merged groups of pending files keep the minimum.

**Test.** `test_records_stay_while_the_data_of_a_returned_server_is_pending` in `tests/sender/test_outages.py`.
