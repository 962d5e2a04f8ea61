import threading


def fail_thread_starts(monkeypatch, failure_count):
    """Fail the next starts of threads, as the task limit does. Return the remaining errors."""
    errors = [RuntimeError("can't start new thread")] * failure_count
    start_thread = threading.Thread.start

    def start_or_fail(thread):
        if errors:
            raise errors.pop()
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_or_fail)
    return errors
