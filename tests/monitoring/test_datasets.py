"""The ages and alerts of datasets, from a receiver's reports of a modeled repository."""

import threading
import time

import pytest
from msgspec.structs import replace

from fidsync.config import DatasetConfig
from fidsync.errors import CorruptDataError
from fidsync.monitoring import backup
from fidsync.monitoring.backup import BackupObserver, GetBackupStatus, GetPathReport
from fidsync.monitoring.datasets import tracker
from fidsync.monitoring.datasets.evaluation import find_objective
from fidsync.monitoring.metrics import StatusCollector
from fidsync.monitoring.observer import Observation
from fidsync.monitoring.service import ChangeDetector
from fidsync.monitoring.status import evaluate_status
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.repository import Repository
from tests.monitoring.test_path_search import lose_run
from tests.monitoring.test_status import CONFIG, RECEIVER
from tests.repository.model import Window

DATASETS = [DatasetConfig("ocean", "/ocean", 100), DatasetConfig("ice", "//ice/", 100)]


class Site:
    def __init__(self, model, clock):
        self.model, self._clock = model, clock
        self.config = replace(CONFIG, datasets=DATASETS)
        self.restart_receiver()

    def restart_receiver(self):
        repository = Repository.open(self.model.repository.store.url)
        self.handlers = BackupObserver(repository, lambda: True).handlers

    def advance_time(self, seconds):
        self._clock.elapsed_ns += seconds * 10**9

    def publish(self, *pending_paths):
        self.model.pending = {self.model.resolve_path(path): 1 for path in pending_paths}
        return self.model.publish(time.time_ns())

    def read_status(self, max_delay_seconds=0):
        request = GetBackupStatus(1, True, [b"/ocean", b"/ice"], max_delay_seconds)
        reply = self.handlers[GetBackupStatus](request)
        return self.evaluate_reply(reply, path_reports=reply.path_reports)

    def evaluate_reply(self, reply, **fields):
        observation = Observation(
            time_ns=time.time_ns(),
            includes_primary=False,
            source=None,
            shards={},
            nodes=[RECEIVER],
            backup=reply,
            **fields,
        )
        return evaluate_status(observation, self.config)


@pytest.fixture
def site(clock, model, monkeypatch):
    monkeypatch.setattr(backup, "_WAIT_SECONDS", 60)
    site = Site(model, clock)
    for name in ("ocean", "ice"):
        model.add_directory(name)
        model.add_file(f"{name}/file", b"data")
        site.publish()
    site.read_status()
    return site


@pytest.fixture
def block_searches(monkeypatch):
    event = threading.Event()

    def block_searches():
        monkeypatch.setattr(backup, "_WAIT_SECONDS", 0.01)
        monkeypatch.setattr(tracker, "search_paths", lambda *_: event.wait() and {})

    yield block_searches
    event.set()


def summarize_datasets(status):
    return [(item.state, item.exact_point_id, item.exact_age_seconds) for item in status.datasets]


def list_alerted_datasets(status):
    return [(alert.name, alert.dataset) for alert in status.alerts if alert.dataset]


def test_burst_raises_only_the_alert_of_its_dataset(site):
    detector, events = ChangeDetector(RECEIVER.name, "receiver"), []
    for _ in range(3):
        site.advance_time(50)
        site.publish("ocean/file")
        status = site.read_status()
    assert summarize_datasets(status) == [("stale", 2, 150), ("ok", 5, 0)]
    assert (status.state, [alert.dataset for alert in status.alerts]) == ("lagging", ["ocean"])
    events += [detector.detect_change(status) for _ in range(2)]
    (collector := StatusCollector(RECEIVER.name)).set_status(status)

    site.advance_time(101)  # No sender publishes.
    status = site.read_status()
    assert summarize_datasets(status) == [("stale", 2, 251), ("stale", 5, 101)]
    events += [detector.detect_change(status) for _ in range(2)]
    assert [event and len(event.alerts) for event in events] == [None, 1, None, 2]
    samples = [sample for metric in collector.collect() for sample in metric.samples]
    values = {(s.name, *s.labels.values()): s.value for s in samples if "dataset" in s.labels}
    assert values["fidsync_dataset_exact_age_seconds", "ice"] == 101
    assert values["fidsync_dataset_pending_files", "ocean"] == 1
    assert [values["fidsync_dataset_alert", d.name, "dataset_stale"] for d in DATASETS] == [1, 0]


def test_age_is_that_of_the_cut_that_refreshed_the_point(site, block_searches):
    site.advance_time(1)
    point_id = site.publish("ocean/file")
    site.read_status()
    block_searches()
    site.advance_time(500)
    window = Window(site.model.repository, time_ns=time.time_ns())
    window.publish(
        point_id=point_id, unread_fids=site.model.repository.read_manifest().position.unread_fids
    )
    assert summarize_datasets(site.read_status()) == [("stale", 2, 501), ("ok", point_id, 0)]


def test_complete_point_needs_no_search_but_damage_and_pruning_do(site, block_searches):
    site.advance_time(10)
    site.publish("ocean/file")
    site.read_status()
    block_searches()
    site.advance_time(10)
    site.publish("ocean/file", "ice/file")
    assert summarize_datasets(site.read_status()) == [("ok", 2, 20), ("ok", 3, 10)]
    site.model.prune_points(3)
    assert summarize_datasets(site.read_status()) == [("ok", 2, 20), ("unknown", None, None)]
    site.publish()
    assert summarize_datasets(site.read_status())[0] == ("ok", 5, 0)
    lose_run(site.model, CHUNKS, 1)
    assert summarize_datasets(site.read_status())[0] == ("unknown", None, None)


def test_unknown_age_raises_an_alert_only_after_the_objective(site, block_searches):
    site.advance_time(200)
    site.publish("ocean/file")
    block_searches()
    site.restart_receiver()
    for expected_count in (0, 0, 2):
        status = site.read_status()
        assert [dataset.state for dataset in status.datasets] == ["unknown"] * 2
        assert len(list_alerted_datasets(status)) == expected_count
        site.advance_time(60)
        site.publish("ocean/file")


def test_unreadable_repository_raises_an_alert_after_the_objective(site):
    for age_seconds, expected_count in [(99, 0), (101, 2)]:
        status = site.evaluate_reply(None, last_known_age_seconds=age_seconds)
        assert len(list_alerted_datasets(status)) == expected_count


def test_failed_search_is_reported_and_repeated(site, monkeypatch):
    def raise_error(*_arguments):
        raise CorruptDataError("wrong checksum")

    site.advance_time(1)
    site.publish("ocean/file")
    with monkeypatch.context() as patch:
        patch.setattr(tracker, "search_paths", raise_error)
        report = site.handlers[GetPathReport](GetPathReport(b"/ice"))
    assert (report.state, report.cause) == ("unknown", "wrong checksum")
    site.advance_time(1)
    assert site.handlers[GetPathReport](GetPathReport(b"/ice")).exact_point_id == 3


def test_expensive_search_is_repeated_only_to_meet_the_objective(site, monkeypatch):
    def search_slowly(*arguments, search_paths=tracker.search_paths):
        site.advance_time(5)
        return search_paths(*arguments)

    monkeypatch.setattr(tracker, "search_paths", search_slowly)
    point_ids = []
    for _ in range(4):
        site.advance_time(10)
        site.publish("ocean/file")
        point_ids.append(site.read_status(max_delay_seconds=30).datasets[1].exact_point_id)
    assert point_ids == [3, 3, 3, 6]


def test_age_is_unknown_if_the_clock_precedes_the_publication(site, clock):
    clock.offset_ns -= 1000 * 10**9
    site.restart_receiver()
    assert [item.exact_age_seconds for item in site.read_status().datasets] == [None, None]


def test_renamed_dataset_is_missing(site):
    site.model.rename("ice", "glacier")
    site.advance_time(1)
    site.publish()
    assert list_alerted_datasets(site.read_status()) == [("dataset_missing", "ice")]


def test_first_sync_raises_no_alert_while_points_continue(clock, model):
    site = Site(model, clock)
    model.pending = {model.resolve_path(""): 0}
    model.publish(time.time_ns())
    for expected_count in (0, 2):
        site.handlers[GetPathReport](GetPathReport(b"/ice"))
        assert len(list_alerted_datasets(site.read_status())) == expected_count
        site.advance_time(101)


def test_path_has_the_strictest_objective_of_its_datasets():
    config = replace(
        CONFIG, datasets=[DatasetConfig("a", "/a", 600), DatasetConfig("b", "/a/b", 9)]
    )
    paths = b"/a", b"/a/bc", b"/a/b/c", b"/ab"
    assert [find_objective(path, config) for path in paths] == [600, 600, 9, 300]


def test_finding_of_a_later_manifest_answers_a_slower_request(site):
    paths, repository = [b"/ice"], site.model.repository
    path_tracker, manifests = tracker.PathTracker(repository), []
    for _ in range(2):
        site.advance_time(1)
        point_id = site.publish("ocean/file")
        manifests.append((repository.read_manifest(), time.monotonic()))
        path_tracker.update_findings(*manifests[-1], paths, 0, time.monotonic() + 60)
    assert (
        path_tracker.list_findings(*manifests[0], paths)[b"/ice"].report.exact_point_id == point_id
    )
