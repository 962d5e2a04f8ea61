"""The sender's watchdog judges a window and a backfill job separately."""

import time
from unittest.mock import MagicMock

import pytest

from fidsync.protocol.receiver import GetManifest
from fidsync.rpc.workers import WorkerGroup
from fidsync.sender import node


@pytest.fixture
def advance_clock(monkeypatch):
    clock = MagicMock(return_value=time.monotonic())
    monkeypatch.setattr(time, "monotonic", clock)

    def advance_clock(seconds):
        clock.return_value += seconds

    return advance_clock


@pytest.fixture
def sender(create_cluster, monkeypatch):
    config = create_cluster(start=False).config
    monkeypatch.setattr(node, "Uplink", MagicMock())
    sender = node.Sender(
        config, config.senders[0], MagicMock(shards=[MagicMock()]), WorkerGroup([], None)
    )
    sender._lease._held.set()
    sender._coordinator.jobs.cancel_job = MagicMock()
    with sender._cycle_lock:
        yield sender


@pytest.mark.parametrize("is_window_hung", [True, False])
def test_progress_of_one_plan_does_not_hide_a_hung_one(sender, advance_clock, is_window_hung):
    coordinator = sender._coordinator
    executor = (coordinator.jobs if is_window_hung else coordinator)._create_executor(1, False)
    advance_clock(700)
    executor.call(GetManifest())
    sender._watch_coordinator()
    assert sender._cycle_token.is_cancelled == is_window_hung
    assert coordinator.jobs.cancel_job.called != is_window_hung


def test_stall_timeout_is_bounded(sender, advance_clock):
    for stall_count in range(1, 11):
        advance_clock(3 * 3600)
        sender._watch_coordinator()
        assert sender._source.list_snapshots.call_count == stall_count


@pytest.mark.parametrize("saves_results", [False, True])
def test_repeated_calls_of_a_failing_plan_are_no_progress(sender, advance_clock, saves_results):
    for attempt in range(8):
        saved_keys = [f"result.{index}.checksum" for index in range(attempt * saves_results)]
        sender._uplink.call.return_value = saved_keys
        sender._coordinator._create_executor(1, True).call(GetManifest())
        sender._watch_coordinator()
        advance_clock(100)
    assert sender._source.list_snapshots.called != saves_results
