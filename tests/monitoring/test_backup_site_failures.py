"""The status at the backup site after a rollback, a restart or a failure of the store."""

import contextlib
import shutil
import threading
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from fidsync import telemetry
from fidsync.config import NodeConfig
from fidsync.monitoring.backup import BackupObserver, GetBackupStatus
from fidsync.monitoring.observer import Observer
from fidsync.monitoring.status import evaluate_status
from fidsync.protocol.receiver import GetReceiverStatus, ReceiverStatus
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from fidsync.rpc.server import Server
from tests.faults.simulation.run import WALL_CLOCK_OFFSET_NS
from tests.monitoring.test_status import CONFIG, RECEIVER, build_status
from tests.support.waiting import wait_until

STALE_AGE_NS = int(2e9 * CONFIG.monitoring.max_point_age_seconds)


@pytest.fixture
def read_alerts(model, tls):
    """Serve the status of a stale point. Return a function that polls it as a receiver does."""
    model.publish()
    handlers = {
        **BackupObserver(model.repository, lambda: False).handlers,
        GetReceiverStatus: lambda _: ReceiverStatus([], True, telemetry.summarize_load()),
    }
    with contextlib.closing(Server("127.0.0.1:0", tls, handlers)) as server:
        node = NodeConfig(RECEIVER.name, f"127.0.0.1:{server.port}")
        config = replace(CONFIG, receivers=[node], backup_tls=tls)
        observer = Observer(config, 1, node)

        def read_alerts():
            return evaluate_status(observer.observe_sites(config), config).alerts

        wait_until(lambda: has_stale_alert(read_alerts()))
        yield read_alerts


@pytest.fixture
def fail_store(model, read_alerts, monkeypatch):
    """Return a function that replaces the store's listings, and waits until a poll needs one."""

    def fail_store(side_effect):
        scan_keys = mock.Mock(side_effect=side_effect)
        monkeypatch.setattr(model.repository.store, "scan_keys", scan_keys)
        wait_until(lambda: read_alerts() and scan_keys.called)

    return fail_store


def has_stale_alert(alerts):
    return any(alert.name == "point_stale" for alert in alerts)


def create_observer(model):
    return BackupObserver(Repository.open(model.repository.store.url), lambda: False)


def is_point_stale(observer):
    backup = observer.handlers[GetBackupStatus](GetBackupStatus(1, is_interactive=True))
    return has_stale_alert(build_status(backup=backup).alerts)


@pytest.mark.parametrize("is_running", [False, True])
def test_old_point_is_stale_after_a_repository_rollback(clock, model, tmp_path, is_running):
    root, observer = model.repository.store.url, create_observer(model)
    model.publish(time.time_ns())
    shutil.copytree(root, tmp_path / "copy")
    clock.elapsed_ns += STALE_AGE_NS
    assert is_point_stale(observer)
    model.add_file("new")
    model.publish(time.time_ns())
    assert not is_point_stale(observer)
    shutil.rmtree(root)
    (tmp_path / "copy").rename(root)
    is_stale = is_point_stale(observer if is_running else create_observer(model))
    assert is_stale


@pytest.mark.parametrize("is_clock_behind", [False, True])
def test_old_point_is_stale_after_a_receiver_restart(clock, model, is_clock_behind):
    model.publish(time.time_ns())
    clock.elapsed_ns += STALE_AGE_NS
    assert is_point_stale(create_observer(model))
    if is_clock_behind:
        clock.offset_ns -= 2 * STALE_AGE_NS
    observer = create_observer(model)
    assert is_point_stale(observer)
    clock.elapsed_ns += 10**9
    assert is_point_stale(observer)

    model.add_file("new")
    model.publish(WALL_CLOCK_OFFSET_NS + clock.elapsed_ns)
    assert not is_point_stale(observer)


def test_status_names_a_repository_that_does_not_answer(read_alerts, fail_store, request):
    def wait_for_store(*_arguments):
        has_ended.wait()
        raise StoreError("no reply")

    has_ended = threading.Event()
    request.addfinalizer(has_ended.set)
    fail_store(wait_for_store)
    for _ in range(3):  # On an overloaded host, one call can end with another error.
        alerts = read_alerts()
        assert any("repository" in alert.message for alert in alerts), alerts


def test_point_stays_stale_while_the_store_fails(read_alerts, fail_store):
    fail_store(StoreError("access denied"))
    alerts = read_alerts()
    assert has_stale_alert(alerts), alerts
