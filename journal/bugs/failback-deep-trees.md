# A deep tree crashed a failback

**Found by** a model tester of guards. An unreplicated file at depth 1,100 caused a `RecursionError` in every attempt.

**Cause.** Creating its directories in `/fidsync-unreplicated-N` recursed once per level. So did the removal of what
earlier passes had added to excluded directories.

**Fix.** Both are loops over levels, with the same requests as before.

**Test.** `test_deep_unreplicated_file_is_moved_aside` in `tests/recovery/test_failback_former_primary.py`.
