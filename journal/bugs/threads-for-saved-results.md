# Each saved task result had a thread

**Found by** a model that read the dispatcher.

**Cause.** While the link stalled, every finished task added a blocked thread.

**Fix.** One thread per plan drains the results. It does not use `Uplink.submit`, which would inherit the cancellation that
follows each task's result.

**Test.** `test_one_thread_saves_the_results_while_the_link_stalls` in `tests/sender/test_dispatcher.py`.
