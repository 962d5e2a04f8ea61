# A time after 2262 crashed a failback

**Found by** a model tester of failback, with `utime` on the promoted mirror. The traceback named no path.

**Cause.** The local inode's time did not fit the 64 bits of the index.

**Fix.** Local times are clamped, with the function that the Lustre agent already used. The source gets the year 2262.

**Test.** `test_time_after_2262_is_clamped` in `tests/recovery/test_failback_former_primary.py`.
