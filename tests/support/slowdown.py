"""Gives a node a fraction of its CPU time, without privileges."""

import contextlib
import signal
import threading
import time

_TIME_SLICE_SECONDS = 0.002


@contextlib.contextmanager
def slow_down(node, factor=10):
    stop = threading.Event()

    def run_time_slices():
        while not stop.is_set():
            start_time = time.monotonic()
            time.sleep(_TIME_SLICE_SECONDS)
            node.send_signal(signal.SIGSTOP)
            time.sleep((factor - 1) * (time.monotonic() - start_time))
            node.send_signal(signal.SIGCONT)

    (thread := threading.Thread(target=run_time_slices)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
