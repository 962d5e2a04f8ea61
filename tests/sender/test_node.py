"""What a sender reports and confirms after failures."""

import threading
from unittest.mock import Mock

import pytest

from fidsync.control.state import Controls
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.protocol.sender import PausedError, WaitForPaths
from fidsync.sender.worker import WorkerReport
from tests.sender.test_stall_timeout import sender as locked_sender  # noqa: F401


@pytest.fixture
def sender(locked_sender):  # noqa: F811
    locked_sender._cycle_lock = threading.Lock()
    return locked_sender


def test_error_of_a_cut_is_reported_until_the_next_cut(sender):
    sender._load_controls = sender._recover_from_failure = Mock()
    sender._uplink.receivers.get_outage_error.return_value = None
    coordinator = sender._coordinator
    coordinator.sync_requests.wait_for_cut = Mock(side_effect=[True, False, True])
    coordinator.run_cycle = Mock(side_effect=[FidsyncError("MDT0000 was rolled back"), None])
    coordinator.continue_work = Mock(side_effect=FidsyncError("end_index is out of range"))
    for expected in (True, True, False):
        sender._coordinate_once()
        assert ("rolled back" in str(sender.get_status().errors)) == expected


def test_sender_that_may_have_missed_a_resume_counts_as_unreachable(sender):
    paused = Controls(is_paused=True)
    sender._state.read_controls = Mock(side_effect=[paused, UnreachableError("mds0"), paused])
    sender._load_controls()
    for function in (sender._load_controls, sender._check_pause):
        with pytest.raises(UnreachableError):
            function()
    sender._load_controls()
    with pytest.raises(PausedError):
        sender._check_pause()


def test_path_is_confirmed_only_after_the_source_has_recorded_it(sender):
    sender._uplink.call_once.return_value = 7
    sender._coordinator.record_progress = Mock(side_effect=[UnreachableError("mds0"), None])
    with pytest.raises(UnreachableError):
        sender._wait_for_paths(WaitForPaths([b"/file"], 7))
    assert sender._wait_for_paths(WaitForPaths([b"/file"], 7)) == 7


@pytest.mark.parametrize(
    ("upload_flags", "expected_shares"),
    [
        ([False, False, False, False], [300, 300, 300, 300]),
        ([True, True, True, True], [300, 300, 300, 300]),
        ([True, True, False, False], [600, 600, 300, 300]),
    ],
)
def test_idle_workers_cannot_each_start_with_the_whole_bandwidth_limit(
    sender, upload_flags, expected_shares
):
    reports = dict(enumerate(WorkerReport(0, flag, None) for flag in upload_flags))
    sender._workers.get_reports = lambda: reports
    sender._uplink.queue.max_bytes_per_second = 1200
    shares = [sender._answer_worker(index).max_bytes_per_second for index in reports]
    assert shares == expected_shares
