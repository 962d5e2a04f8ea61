import time


def wait_until(condition, timeout_seconds=60.0, interval_seconds=0.1):
    """Poll `condition` and return its first true result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"condition is {result!r} after {timeout_seconds} s"
        time.sleep(interval_seconds)
    return result
