"""The alert that precedes a full repository."""

import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from fidsync.config import MonitoringConfig
from fidsync.monitoring import capacity
from fidsync.monitoring.capacity import SAMPLES_KEY, Capacity, measure_capacity
from fidsync.repository.repository import Repository
from tests.monitoring import test_status
from tests.repository.model import Window

DAY_NS = 86400 * 10**9


@pytest.mark.parametrize(
    ("quota_bytes", "fields", "days_left", "message"),
    [
        (None, {}, None, None),
        (1150, {}, 15, None),
        (1140, {}, 14, "reaches its quota of 1.1 kB in about 14 d"),
        (1140, {"growth_bytes_per_day": -10}, None, None),
        (900, {"growth_bytes_per_day": 0}, 0, "has reached its quota"),
        (None, {"free_bytes": 100, "free_bytes_lost_per_day": 5}, 20, None),
        (
            None,
            {"free_bytes": 100, "free_bytes_lost_per_day": 500},
            10,
            "file system in about 10 d",
        ),
    ],
)
def test_alert_precedes_the_limit_by_14_days(monkeypatch, quota_bytes, fields, days_left, message):
    monitoring = MonitoringConfig(repository_quota_bytes=quota_bytes)
    monkeypatch.setattr(test_status, "CONFIG", replace(test_status.CONFIG, monitoring=monitoring))
    value = Capacity(**{"repository_bytes": 1000, "growth_bytes_per_day": 10} | fields)
    status = test_status.build_status(backup=replace(test_status.BACKUP, capacity=value))
    assert status.repository_seconds_left == (days_left and days_left * 86400)
    assert [alert.name for alert in status.alerts] == ["repository_filling"] * bool(message)
    assert all(message in alert.message for alert in status.alerts)
    assert status.state == "ok"


def test_growth_is_that_of_the_last_week_in_any_process(tmp_path, monkeypatch):
    def measure_growth(day, byte_count):
        repository = Repository.open(str(tmp_path))
        monkeypatch.setattr(capacity, "read_pack_data_bytes", lambda _: byte_count)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: (1 << 50, byte_count // 2, 1 << 49))
        with mock.patch.object(repository.chain, "read_clock", return_value=int(day * DAY_NS)):
            result = measure_capacity(repository, repository.read_manifest())
        assert result.free_bytes_lost_per_day == result.growth_bytes_per_day / 2
        return result.growth_bytes_per_day

    repository = Repository.open(str(tmp_path), create=True)
    assert [measure_growth(0, 0), measure_growth(1, 10**9)] == [0, 0]  # The initial sync.
    Window(repository).publish()
    assert measure_growth(2, 10**9) == 0
    assert measure_growth(2.01, 10**9 + 100) == 100
    assert [measure_growth(day, 10**9 + 1000 * (day - 2)) for day in (4, 6)] == [1000, 1000]
    assert measure_growth(13, 10**9 + 4000 + 14) == 2
    repository.store.put(SAMPLES_KEY, b"[")
    assert [measure_growth(14, 0), measure_growth(16, 8)] == [0, 4]
