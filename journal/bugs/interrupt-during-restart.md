# The supervisor of a command could lose an interrupt

**Found by** a run of the test suite, in which one test hung once.

**Symptom.** After the watchdog had restarted a command, SIGINT did not end it.

**Cause.** A Python handler forwarded the signal. It runs between bytecodes, so a signal just before `waitpid` waited for
that call, and one just after `fork` went to the dead child. The hang itself did not repeat, so the first of these is an
inference.

**Failed attempt.** Blocking SIGINT and SIGCHLD, and taking them with `sigwait`. Two runs of the procedure `hosts` then hung,
because a library's thread had received SIGCHLD.

**Fix.** The handler only counts interrupts, and the supervisor checks them and its child ten times per second.

**Tests.** `test_interrupt_during_a_restart_is_forwarded` and the next one in `tests/test_watchdog.py`.
