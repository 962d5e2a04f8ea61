# `restore --skip-existing` counted directories that it had not written

Found by the procedure `hosts`, with seed 154012.

## Symptom

A repeated `restore --skip-existing --partial` reported nine entries, although it added none. It had been repeated
because an empty staging directory remained after all hosts had ended.

## Cause

An existing directory gets a row in the plan if an entry is added below it, or is reported as pending. The report
counted all rows. The first guess, that the pending files themselves were counted, was wrong.

The staging directory had the empty inbox of a killed host. The last host removed only the top level of empty
directories in the mailbox.

## Fix

The planner records how many of its rows are existing directories, and the report subtracts them. The last host
also removes empty inboxes.

## Tests

`test_existing_directories_do_not_count_as_written` and `test_repeated_partial_merge_counts_no_entry` in
`tests/recovery/test_merge.py`; `test_empty_inbox_of_a_dead_host_is_removed` in `tests/recovery/test_hosts.py`
