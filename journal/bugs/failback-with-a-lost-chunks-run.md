# A lost `chunks` run aborted a failback

**Found by** a model tester of the backup site, who suspected a loss of the source's intact copy.

**Cause.** No data was lost: the check of the backup's copy raised an error until the loss was recorded, and left the
failback unfinished.

**Fix.** The files of that check's batch count as damaged, so they are moved aside and listed.

**Cost.** Intact files of the same batch are moved aside too.

**Test.** `test_file_whose_chunks_run_is_lost_is_moved_aside` in `tests/recovery/test_failback.py`.
