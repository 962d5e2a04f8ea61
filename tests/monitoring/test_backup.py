"""What a receiver derives from the repository alone, with no sender running."""

import queue
from collections import Counter
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.monitoring import cache
from fidsync.monitoring.backup import BackupObserver, GetBackupStatus
from fidsync.monitoring.metrics import StatusCollector
from fidsync.monitoring.pending import PendingObserver
from fidsync.monitoring.report import format_status
from fidsync.monitoring.usage import read_pending_bytes, select_directories
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.pending import Backfill, PendingFiles, PendingState
from fidsync.repository.format.tables import PENDING
from fidsync.repository.repository import Repository
from tests.monitoring.test_status import RECEIVER, build_status
from tests.repository.model import Window
from tests.repository.test_mass_changes import Tree, create_project


@pytest.fixture
def repository(tmp_path):
    return Repository.open(str(tmp_path), create=True)


def read_status(repository):
    backup = BackupObserver(repository, lambda: True).handlers[GetBackupStatus](GetBackupStatus(10))
    backup = replace(backup, point_age_seconds=1)  # The test's cuts date from 1970.
    return build_status(
        includes_primary=False, source=None, shards={}, nodes=[RECEIVER], backup=backup
    )


def summarize_status(status):
    return status.state, status.point_id, [alert.name for alert in status.alerts]


def test_state_is_damaged_until_a_complete_point_follows_the_repair(repository):
    Window(repository).publish()
    key = "data/000000000001/lost.parquet"
    bounds = {"first_row_key": (1,), "last_row_key": (1,), "min_point_id": 1, "max_point_id": 1}
    damage = Damage(object_key=key, table="inodes", epoch=1, row_count=1, **bounds)
    repository.chain.commit(lambda manifest: replace(manifest, damage=[damage]))

    status, collector = read_status(repository), StatusCollector(RECEIVER.name)
    assert summarize_status(status) == ("damaged", 1, ["point_damaged"])
    assert key in status.alerts[0].message
    collector.set_status(status)
    samples = [sample for metric in collector.collect() for sample in metric.samples]
    active_labels = [sample.labels for sample in samples if sample.labels and sample.value]
    assert active_labels == [{"state": "damaged"}, {"name": "point_damaged"}]

    Window(repository).publish(rebuild_cursors={key: None}, unread_fids=BitMap64([1]))
    assert summarize_status(read_status(repository)) == ("damaged", 1, ["point_damaged"])
    Window(repository).publish()
    assert summarize_status(read_status(repository)) == ("ok", 3, ["history_damaged"])
    assert [point.point_id for point in read_status(repository).recent_points] == [3, 1]


def test_every_automatic_hold_is_in_an_alert_until_it_is_released(repository):
    tree = Tree(repository)
    other_files, files = tree.create_files(b"/other", 1), create_project(tree)
    tree.publish(Tree.defer_overwrite, other_files)
    tree.publish(Tree.delete_file, files)
    tree.apply_retention()
    labels = list(repository.read_manifest().holds)
    assert len(labels) == 2
    while labels:
        messages = [alert.message for alert in read_status(repository).alerts]
        assert all(any(label in message for message in messages) for label in labels)
        repository.release_hold(labels.pop())
    assert read_status(repository).alerts == []


@pytest.mark.parametrize("next_audited_fid", [None, 0])
def test_status_names_an_unfinished_audit(repository, next_audited_fid):
    Window(repository).publish(next_audited_fid=next_audited_fid)
    status = read_status(repository)
    assert ("Audit:" in format_status(status)) == (next_audited_fid is not None)
    assert status.is_auditing == (next_audited_fid is not None)


def test_range_that_changed_in_several_windows_counts_once(repository):
    for offset, length, file_size in [(0, 1000, 1000), (500, 1000, 1500), (0, 10, 1200)]:
        window = Window(repository)
        window.rows[PENDING] = {}
        fields = {"length": length, "file_size": file_size, "has_data": True}
        key = 1, offset, window.plan_id
        window.add_row(PENDING, key, deleted=False, resets_file=False, **fields)
        manifest = window.publish()
    view = repository.open_view(manifest, manifest.last_point_id)
    assert read_pending_bytes(view, BitMap64([1]))["byte_count"].to_list() == [1200]


def test_many_small_directories_are_listed_as_their_ancestor():
    file_bytes = Counter({b"/jobs/%d/output" % index: 1 for index in range(70)})
    file_bytes |= {b"/jobs/hot/output": 20, b"/jobs-archive": 8, b"/home": 2}
    assert [(item.path, item.byte_count) for item in select_directories(file_bytes)] == [
        (b"/jobs", 90),
        (b"/jobs/hot/output", 20),
        (b"/jobs-archive", 8),
    ]


def test_repeated_requests_use_a_bounded_share_of_the_time(monkeypatch):
    clock = SimpleNamespace(seconds=0, query_seconds=0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(cache, "time", clock)

    def run_query():
        clock.seconds += 1
        clock.query_seconds += 1
        return clock.seconds

    query = cache.CachedQuery(run_query)
    while clock.seconds < 1000:
        result = query.get_result(clock.seconds, deadline=clock.seconds + 60)
        assert clock.seconds - result <= 21
        clock.seconds += 1
    assert clock.query_seconds <= 52


@pytest.mark.parametrize(("idle_seconds", "expected"), [(30, "former"), (3600, None)])
def test_slow_query_is_replaced_only_by_a_recent_result(monkeypatch, idle_seconds, expected):
    clock = SimpleNamespace(seconds=1, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(cache, "time", clock)
    results = queue.SimpleQueue()
    query = cache.CachedQuery(results.get)
    results.put("former")
    assert query.get_result(1, deadline=clock.seconds + 60) == "former"
    clock.seconds += idle_seconds
    result = query.get_result(2, deadline=clock.seconds)
    results.put("current")
    assert result == expected
    assert query.get_result(2, deadline=clock.seconds + 60) == "current"


@pytest.mark.parametrize(
    ("batches", "expected_rates"),
    [([(4, 998), (6, 992), (8, 990)], [None, 3, 2]), ([(100, 700)], [3])],
)
def test_job_rate_is_not_measured_from_a_recent_start(batches, expected_rates):
    """Each batch is the job's age in seconds, and the bytes that it has left of 1,000."""
    repository = MagicMock()
    repository.catalog.find_point().pending_bytes = 1000
    observer, rates = PendingObserver(repository), []
    for seconds, byte_count in batches:
        manifest = Mock(
            clock_ns=seconds * 10**9,
            last_point=Mock(is_complete=False),
            position=Mock(unreadable_fids=BitMap64(), unread_fids=BitMap64()),
            backfill=Backfill(job_id=1, batch_id=seconds, point_id=1, snapshot_name="cut"),
            pending=PendingState(
                job=PendingFiles(fids=BitMap64(range(20_000)), byte_count=byte_count)
            ),
        )
        rates.append(observer.read_status(manifest).bytes_per_second)
    assert rates == expected_rates


@pytest.mark.parametrize("is_leader", [False, True])
def test_only_the_leader_runs_expensive_queries(repository, monkeypatch, is_leader):
    monkeypatch.setattr(cache.CachedQuery, "get_result", get_result := Mock(return_value=None))
    BackupObserver(repository, lambda: is_leader).handlers[GetBackupStatus](GetBackupStatus(1))
    assert get_result.called == is_leader
