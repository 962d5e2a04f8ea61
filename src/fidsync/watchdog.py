"""Fencing by the kernel: a process that is past its deadline is killed, even while it is stopped.

A file system cannot reject the writes of a host that has lost its lease, and a check before each
write leaves a gap. A timer that delivers SIGKILL leaves none.
"""

import ctypes
import functools
import os
import signal
import sys
import time
from multiprocessing.sharedctypes import RawValue

from fidsync.background import start_restarting_thread

# A worker copies its parent's deadline periodically, so it may be killed this much later.
WORKER_DELAY_SECONDS = 3.0

_COPY_INTERVAL_SECONDS = 0.25
_MAX_REQUESTED_RESTART_COUNT = 5
_LIBC = ctypes.CDLL("librt.so.1", use_errno=True)
_PR_SET_PDEATHSIG = 1
_POLL_INTERVAL_SECONDS = 0.1


class _SignalEvent(ctypes.Structure):
    _fields_ = [("value", ctypes.c_void_p), ("signal", ctypes.c_int), ("rest", ctypes.c_int * 13)]


class Watchdog:
    """The deadline of a command and of its workers, which receive this object when they start."""

    def __init__(self, start_time_ns: int, restart_count: int, was_removed: bool = False) -> None:
        self.start_time_ns = start_time_ns
        self.restart_count = restart_count
        # Only then can other hosts have finished the command without this one.
        self.follows_pause = restart_count > 0 and not was_removed
        self._deadline = RawValue(ctypes.c_double)
        self._is_removed = RawValue(ctypes.c_bool)

    def create_successor(self) -> "Watchdog":
        """The workers of the last child must keep its deadline."""
        return Watchdog(self.start_time_ns, self.restart_count + 1, self._is_removed.value)

    def restart_after_removal(self) -> None:
        """End this process, whose record was deleted before its deadline."""
        self._is_removed.value = True
        self.set_deadline(read_clock())

    def set_deadline(self, deadline: float) -> None:
        """`deadline` is a value of `read_clock`, or 0 for none."""
        self._deadline.value = deadline
        _set_timer(deadline)

    def has_expired(self) -> bool:
        return bool(0 < self._deadline.value <= read_clock())

    def follow_parent(self) -> None:
        """Apply the deadline to this worker too."""

        def copy_deadline() -> None:
            deadline = self._deadline.value
            _set_timer(deadline and deadline + WORKER_DELAY_SECONDS)

        def copy_periodically() -> None:
            while True:
                time.sleep(_COPY_INTERVAL_SECONDS)
                copy_deadline()

        copy_deadline()
        start_restarting_thread("deadline copy", copy_periodically)


_watchdog: Watchdog | None = None
_input_descriptor: int | None = None  # What the supervisor's children have read from stdin.


def get_watchdog() -> Watchdog | None:
    """Return None unless `start_supervisor` started this process."""
    return _watchdog


def read_standard_input() -> bytes:
    """Return all of standard input, also if a child before a restart has consumed it."""
    data = sys.stdin.buffer.read()
    if _input_descriptor is None:
        return data
    with open(_input_descriptor, "a+b", closefd=False) as saved_input:
        saved_input.write(data)
        saved_input.seek(0)
        return saved_input.read()


def request_restart() -> None:
    """End this process as its deadline would. Return if that has not helped several times."""
    if _watchdog and _watchdog.restart_count < _MAX_REQUESTED_RESTART_COUNT:
        _watchdog.set_deadline(read_clock())
        signal.pause()


def read_clock() -> float:
    """Unlike `time.monotonic`, this clock includes the time for which the host was suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def start_supervisor() -> None:
    """Return in a child process, and again in a new one whenever the watchdog has killed it.

    Call it before any thread starts. The calling process ends as the last child does.
    """
    global _watchdog, _input_descriptor
    _input_descriptor = os.memfd_create("stdin")
    _watchdog, supervisor_pid = Watchdog(time.time_ns(), 0), os.getpid()
    # A terminal interrupts both processes, and `kill` only this one. Either must count once.
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    # The handler can run before `child_pid` is assigned, or only after a blocking call has ended.
    interrupts: list[int] = []
    signal.signal(signal.SIGINT, lambda number, _: interrupts.append(number))
    old_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    while child_pid := os.fork():
        exit_code = _wait_for_child(child_pid, interrupts)
        if exit_code == -signal.SIGKILL and _watchdog.has_expired():
            _watchdog = _watchdog.create_successor()
            continue
        if exit_code == -signal.SIGKILL:
            signal.raise_signal(signal.SIGKILL)
        os._exit(exit_code if exit_code >= 0 else 128 - exit_code)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_SETMASK, old_mask)
    _check_result(_LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL))
    if os.getppid() != supervisor_pid:
        os._exit(1)


def _wait_for_child(child_pid: int, interrupts: list[int]) -> int:
    """Forward each interrupt to the child, and return its exit code."""
    while not (result := os.waitpid(child_pid, os.WNOHANG))[0]:
        if interrupts:
            interrupts.pop()
            os.kill(child_pid, signal.SIGUSR1)
        # A library's thread can receive the signal instead.
        signal.sigtimedwait([signal.SIGCHLD], _POLL_INTERVAL_SECONDS)
    return os.waitstatus_to_exitcode(result[1])


def _set_timer(deadline: float) -> None:
    interval_and_value = (ctypes.c_long * 4)(0, 0, *divmod(int(deadline * 1e9), 10**9))
    is_absolute = 1
    _check_result(_LIBC.timer_settime(_create_timer(), is_absolute, interval_and_value, None))


@functools.cache
def _create_timer() -> ctypes.c_void_p:
    timer, event = ctypes.c_void_p(), _SignalEvent(signal=signal.SIGKILL)
    _check_result(_LIBC.timer_create(time.CLOCK_BOOTTIME, ctypes.byref(event), ctypes.byref(timer)))
    return timer


def _check_result(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), "cannot start the watchdog")
