"""The age of standby mirrors."""

import signal
from collections import Counter

import pytest

from fidsync.control.client import request_sync
from fidsync.monitoring.mirrors import check_mirrors, measure_mirror_lags
from fidsync.recovery.destination.runner import UpdateRunner
from fidsync.recovery.mirror.procedure import get_default_index_path, open_mirror
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from tests.monitoring.test_service import scrape_metrics
from tests.recovery.model import Model
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until


@pytest.fixture
def model(tmp_path, monkeypatch):
    monkeypatch.setattr("fidsync.recovery.destination.update.sync_file_system", lambda _: None)
    return Model(Repository.open(str(tmp_path / "repository"), create=True))


@pytest.fixture
def start_mirror(model, tmp_path):
    destination = tmp_path / "mirror"
    index_path = get_default_index_path(destination)
    return lambda: open_mirror(model.repository, destination, index_path, worker_count=1)


def publish_file(model, seconds):
    model.add_file(f"file{seconds}", b"data")
    return model.publish(seconds * 10**9)


def measure_lags(model):
    return measure_mirror_lags(model.repository, model.repository.read_manifest())


def read_lag(model):
    [lag] = measure_lags(model)
    return lag.point_id, lag.lag_seconds


def interrupt_update(start_mirror, monkeypatch):
    def raise_interrupt(*_arguments):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, start_mirror() as mirror:
        patch.setattr(UpdateRunner, "run_steps", raise_interrupt)
        with pytest.raises(KeyboardInterrupt):
            mirror.update_tree()


def test_unfinished_update_does_not_count(model, start_mirror, monkeypatch):
    first_id = publish_file(model, 100)
    interrupt_update(start_mirror, monkeypatch)
    assert read_lag(model) == (None, None)
    [alert] = check_mirrors(measure_lags(model), 0, 900)
    assert "no point" in alert.message
    with start_mirror() as mirror:
        mirror.update_tree()
    assert read_lag(model) == (first_id, 0)
    assert not list(check_mirrors(measure_lags(model), 5000, 900))

    last_id = publish_file(model, 1100)
    interrupt_update(start_mirror, monkeypatch)
    model.prune_points(first_id)
    assert read_lag(model) == (first_id, 1000)
    assert [len(list(check_mirrors(measure_lags(model), age, 1010))) for age in (5, 15)] == [0, 1]
    with start_mirror() as mirror:
        mirror.update_tree()
    assert read_lag(model) == (last_id, 0)


def test_modified_mirror_has_no_age(model, start_mirror, tmp_path):
    publish_file(model, 100)
    with start_mirror() as mirror:
        mirror.update_tree()
        (tmp_path / "mirror/file100").write_bytes(b"other data")
        mirror.inspect_tree()
    assert read_lag(model) == (None, None)


def test_failed_write_is_repeated_and_does_not_stop_the_mirror(model, start_mirror, monkeypatch):
    def raise_error(*_arguments):
        raise StoreError("the disk is full")

    point_id = publish_file(model, 100)
    with start_mirror() as mirror:
        with monkeypatch.context() as patch:
            patch.setattr("fidsync.recovery.mirror.record.write_rotated", raise_error)
            assert mirror.update_tree().point_id == point_id
        assert read_lag(model) == (None, None)
        mirror.inspect_tree()
    assert read_lag(model) == (point_id, 0)


def test_no_key_is_written_often(model, start_mirror, monkeypatch):
    monkeypatch.setattr("fidsync.repository.store.rotation.WRITES_PER_KEY", 4)
    store, write_counts = model.repository.store, Counter()
    put_object = store.put

    def count_write(key, data):
        write_counts[key] += key.startswith("mirrors/")
        put_object(key, data)

    monkeypatch.setattr(store, "put", count_write)
    for seconds in range(1, 13):
        publish_file(model, seconds)
        for _ in range(2):  # Neither a restart nor an idle poll writes.
            with start_mirror() as mirror:
                if not mirror.is_current():
                    mirror.update_tree()
                mirror.inspect_tree()
    assert (write_counts.total(), max(write_counts.values())) == (13, 4)
    assert len(store.list_keys("mirrors/")) == 1


def test_dead_mirror_raises_an_alert_until_it_is_released(create_cluster, tmp_path):
    cluster = create_cluster({"monitoring": {"max_mirror_age_seconds": 2}}, shards=1)
    load_arguments = "sim", "load", "-c", cluster.config_path, "--rate", 10, "--duration", 600

    def list_alerts():
        return [item for item in cluster.get_status()["alerts"] if item["name"] == "mirror_stale"]

    point_id = request_sync(cluster.config, 120)
    assert cluster.get_status()["mirrors"] == []
    with start_fidsync("mirror", "-c", cluster.config_path, tmp_path / "standby") as process:
        wait_until(lambda: point_id in [m["point_id"] for m in cluster.get_status()["mirrors"]])
        process.send_signal(signal.SIGKILL)
    [mirror] = cluster.get_status()["mirrors"]
    assert not list_alerts()

    with start_fidsync(*load_arguments):
        [alert] = wait_until(list_alerts)
    label = mirror["hold_label"]
    assert label in alert["message"]
    assert f"Mirror:          {point_id}, " in cluster.run("status").stdout
    alert_sample = 'fidsync_alert{name="mirror_stale"} 1.0'
    for node in cluster.config.senders + cluster.config.receivers:
        wait_until(lambda node=node: alert_sample in scrape_metrics(node))
        [sample] = [line for line in scrape_metrics(node) if label in line]
        assert sample.startswith("fidsync_mirror_age_seconds{") and float(sample.split()[-1]) > 2
    cluster.run("release", label)
    assert (cluster.get_status()["mirrors"], list_alerts()) == ([], [])
