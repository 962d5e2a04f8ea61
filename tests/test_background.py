import subprocess
import sys
import threading
from unittest.mock import Mock

import pytest

from fidsync import background
from fidsync.background import Backoff, start_loop, start_restarting_thread, start_thread
from fidsync.errors import UnreachableError
from fidsync.monitoring.observer import Probe
from fidsync.repository.liveness import renew_periodically
from tests.support.threads import fail_thread_starts
from tests.support.waiting import wait_until


@pytest.mark.parametrize(
    ("fault_seconds", "expected_seconds"), [(0, 0.5), (10, 0.5), (40, 2), (86400, 5)]
)
def test_backoff_is_a_bounded_fraction_of_the_fault(monkeypatch, fault_seconds, expected_seconds):
    times = [100, 100 + fault_seconds, 100_000]
    monkeypatch.setattr(background, "time", Mock(monotonic=Mock(side_effect=times)))
    backoff = Backoff(0.5)
    backoff.record_failure()

    assert backoff.record_failure() == expected_seconds
    backoff.record_success()
    assert backoff.record_failure() == 0.5


def test_loop_reports_each_outcome_and_outlives_defects():
    stop, reports = threading.Event(), []
    outcomes = iter([UnreachableError("down"), KeyError("defect")])

    def run_step():
        if error := next(outcomes, None):
            raise error
        stop.set()

    start_loop("test", run_step, 0.001, stop=stop, report_error=reports.append).join()
    assert reports == ["down", "internal error: KeyError('defect')", None]


def test_restarting_thread_ends_only_when_its_function_returns():
    function = Mock(side_effect=[MemoryError(), None])
    start_restarting_thread("test", function, 7).join()
    assert [call.args for call in function.call_args_list] == [(7,), (7,)]


def test_thread_starts_once_the_task_limit_permits(monkeypatch):
    fail_thread_starts(monkeypatch, 2)
    start_thread(function := Mock()).join()
    function.assert_called_once()


def test_process_ends_at_a_lasting_task_limit():
    program = """
import threading, unittest.mock
from fidsync import background
background._THREAD_START_TIMEOUT_SECONDS = 0
threading.Thread.start = unittest.mock.Mock(side_effect=RuntimeError("can't start new thread"))
background.start_thread(print)
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (result.returncode, "ending the process" in result.stderr) == (1, True)


def test_status_probe_outlives_a_failed_thread_start(monkeypatch):
    fail_thread_starts(monkeypatch, 1)
    probe = Probe(lambda: "reply")
    probe.start_query()
    assert probe.wait_for_result() == "reply"


def test_renewals_outlive_a_failed_thread_start_in_the_store():
    renew = Mock(side_effect=RuntimeError("can't start new thread"))
    with renew_periodically(0.001, renew):
        wait_until(lambda: renew.call_count > 1)
