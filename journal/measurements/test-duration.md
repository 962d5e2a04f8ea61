# Duration of the test suite

`make test` took 15.5 minutes on 2 cores. On two cores of a contended machine, three workers took
15.4 minutes and 1,615 CPU-seconds, so more workers alone do not help there. Child processes used 1,155 of
those seconds, in about 700 starts of Python. The fault trial used 300, and the simulation 100.

| Change | Effect |
|---|---|
| No garbage collection of imported modules | Start and exit of `verify` fell from 1.36 to 0.86 CPU-seconds, and of `sim server` from 0.59 to 0.31 (one run each). |
| Commands and nodes are forks of one process | They import almost nothing. Fault trials keep new interpreters, because restart time is part of their faults. |
| Slow modules first | The fault trial no longer runs beside an idle worker. |

With 200 more tests the total is again 15.5 minutes, one of which was the timeout of a failing test.
The default remains one worker per core, because the fault trial
limits the latency of clients. A profile of the simulation was flat. Clusters were not shared further,
because a forked one is cheap.

The new order exposed a leak of the key file's environment variable from one module into the next. The
faster start exposed a test that assumed a cut before its first write.

## With 1,626 tests

`make test` took 24:45 on 2 cores. The creation times of its temporary directories gave the schedule.

| Finding | Change | Effect |
|---|---|---|
| `test_backup_site.py` started last, and one worker idled for about 3 minutes. | It starts early, and the short modules last. | About 1.5 minutes, estimated |
| One of its tests waited 90 s and failed. | [Status names slow receivers.](../decisions/backup-site.md#what-failed) | It took 37 and 40 s on a busy machine. |
| Tests of status and outages wait for timers. | One more worker than cores, after the fault and regression tests | Not measured |

Other jobs saturated the machine, so the new total is unknown. At a load average of 30, two regression tests exceeded the
limit on the latency of clients, which is why the additional worker waits for them. It cannot shorten `tests/recovery`, which
used 422 CPU-seconds on the busy machine and had occupied the workers for about 360 s. `time` understates the CPU time,
because nobody waits for the fork server.
