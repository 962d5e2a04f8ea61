# A command's commit set the repository clock back

Suspected by a model developer, and reproduced by a model tester of the repository.

## Symptom

With one `hold` after 15 s without a commit, the clock advanced by 2 to 3 s in 16 s. Retained hours
became longer, and points expired late.

## Cause

A new process starts its clock at that of the newest manifest. Every receiver followed the writer of
each new manifest, also backward.

## Fix

A process follows backward only if the last point's time has changed. It must still do so then: a
receiver that outlived an outage would otherwise age the points of one that restarted.

## Cost

None.

## Test

`test_commit_of_a_command_does_not_set_the_clock_of_a_receiver_back` in `tests/repository/test_retention.py`
