import threading

import pytest
from msgspec.structs import replace

from fidsync.background import ErrorSet
from fidsync.changelog.indexes import IndexRange
from fidsync.config import (
    Config,
    PathsConfig,
    ReplicationConfig,
    SimulatorConfig,
    SimulatorNodeConfig,
)
from fidsync.control.progress import RepositoryProgress
from fidsync.control.state import Controls, Publication, RecordLoss, WalkProgress
from fidsync.errors import UnreachableError, UnrestorableError
from fidsync.monitoring import observer
from fidsync.monitoring.backup import BackupStatus
from fidsync.monitoring.model import NodeStatus, PointSummary, SyncProgress
from fidsync.monitoring.observer import Observation, Probe, ShardObservation, SourceObservation
from fidsync.monitoring.pending import PendingStatus
from fidsync.monitoring.report import format_status
from fidsync.monitoring.service import ChangeDetector
from fidsync.monitoring.status import evaluate_status
from fidsync.source.interface import Consumer, LogState

NOW_NS = 10**18
CUT_TIME_NS = NOW_NS - 60 * 10**9
CONFIG = Config(
    repository="unused",
    source=SimulatorConfig(
        identity="unused",
        metadata_servers=[SimulatorNodeConfig("mds0", "unused:1", "unused")],
        storage_servers=[],
    ),
    primary_tls=None,
    backup_tls=None,
    replication=ReplicationConfig(backlog_cap_records=1000),
)
PUBLICATION = Publication(
    repository_id="unused",
    point_id=7,
    indexes=[100],
    cut_time_ns=CUT_TIME_NS,
    recovery_point_id=7,
    recovery_point_time_ns=CUT_TIME_NS,
    walk=None,
    record_loss=None,
)
POINT = PointSummary(
    point_id=7, cut_time_ns=CUT_TIME_NS, entry_count=1, record_count=1, sent_bytes=1, hold_labels=[]
)
BACKUP = BackupStatus(recent_points=[POINT], point_age_seconds=60)
WALK = WalkProgress(
    reason="initial sync",
    start_time_ns=CUT_TIME_NS,
    visited_inode_count=250,
    listed_directory_count=5,
    pending_inode_count=10,
    pending_directory_count=10,
)
SENDER = NodeStatus(name="sender0", role="sender", is_coordinator=True)
RECEIVER = NodeStatus(name="receiver0", role="receiver")
SILENCE_ERROR = "worker process 1 has sent no heartbeat for 4 s"
EXIT_ERROR = "worker process 1 is restarting: the worker process ended with exit code -9"
DEAD_SENDER = NodeStatus(name="sender1", role="sender", is_reachable=False, errors=["refused"])
PAUSED_SOURCE = SourceObservation(PUBLICATION, Controls(is_paused=True))


def create_shards(current_index, position=100, flag_ranges=()):
    return {0: ShardObservation(LogState(current_index, Consumer(1, position)), list(flag_ranges))}


def create_source(loss_age_seconds):
    loss = RecordLoss(NOW_NS - loss_age_seconds * 10**9, "records are missing")
    return SourceObservation(replace(PUBLICATION, record_loss=loss), Controls())


def create_backup(**pending_fields):
    return replace(BACKUP, pending=PendingStatus(file_count=1, **pending_fields))


def build_status(**changes):
    healthy = Observation(
        time_ns=NOW_NS,
        includes_primary=True,
        source=SourceObservation(PUBLICATION, Controls()),
        shards=create_shards(110),
        nodes=[SENDER, RECEIVER],
        backup=BACKUP,
    )
    return evaluate_status(replace(healthy, **changes), CONFIG)


@pytest.mark.parametrize(
    ("changes", "expected_state", "expected_alerts"),
    [
        ({}, "ok", ""),
        ({"nodes": [SENDER, DEAD_SENDER, RECEIVER]}, "ok", "node_unreachable"),
        ({"nodes": [SENDER, replace(RECEIVER, errors=["disk full"])]}, "ok", "node_error"),
        ({"nodes": [DEAD_SENDER, RECEIVER]}, "lagging", "replication_stopped node_unreachable"),
        ({"nodes": [replace(SENDER, errors=["EIO"]), RECEIVER]}, "lagging", "replication_stopped"),
        ({"nodes": [replace(SENDER, errors=[SILENCE_ERROR]), RECEIVER]}, "ok", "node_error"),
        ({"nodes": [replace(SENDER, errors=[EXIT_ERROR]), RECEIVER]}, "ok", "node_error"),
        (
            {"nodes": [replace(SENDER, errors=["EIO", EXIT_ERROR]), RECEIVER]},
            "lagging",
            "replication_stopped node_error",
        ),
        ({"backup": replace(BACKUP, point_age_seconds=301)}, "lagging", "point_stale"),
        ({"backup": replace(BACKUP, is_promoted=True)}, "promoted", "replication_stopped"),
        ({"backup": replace(BACKUP, excluded_file_count=1)}, "ok", "files_excluded"),
        ({"backup": replace(BACKUP, full_walk_reason="lost")}, "resync_required", "records_lost"),
        ({"backup": replace(BACKUP, walk=WALK)}, "resync_required", ""),
        ({"backup": BackupStatus(is_initial_sync=True)}, "initial_sync", ""),
        (
            {"backup": BackupStatus(is_initial_sync=True, point_age_seconds=301)},
            "initial_sync",
            "point_stale",
        ),
        ({"backup": None, "source": None}, "lagging", "replication_stopped"),
        ({"backup": create_backup(unavailable_servers=["oss1"])}, "ok", "server_unreachable"),
        ({"backup": create_backup(start_indexes={"MDT0000": 100})}, "ok", ""),
        ({"certificate_seconds_left": {"primary": 31 * 86400}}, "ok", ""),
        ({"certificate_seconds_left": {"primary": 29 * 86400}}, "ok", "certificate_expiring"),
        ({"source": PAUSED_SOURCE}, "paused", "paused"),
        ({"source": create_source(loss_age_seconds=60)}, "ok", "records_lost"),
        ({"source": create_source(loss_age_seconds=3601)}, "ok", ""),
        (
            {"shards": {0: ShardObservation(LogState(110, None), [])}},
            "resync_required",
            "records_lost",
        ),
        ({"shards": create_shards(110, 100, [IndexRange(50, 100)])}, "ok", ""),
        (
            {"source": PAUSED_SOURCE, "shards": create_shards(1200, 250, [IndexRange(100, 250)])},
            "resync_required",
            "backlog_cap_exceeded paused",
        ),
    ],
)
def test_state_and_alerts(changes, expected_state, expected_alerts):
    status = build_status(**changes)
    assert status.state == expected_state
    assert [alert.name for alert in status.alerts] == expected_alerts.split()
    assert all(alert.message in format_status(status) for alert in status.alerts)


def test_backlog_follows_added_and_retired_shards():
    publication = replace(
        PUBLICATION, shard_names=["MDT0000", "MDT0001", "MDT0002"], indexes=[100, 5, 40]
    )
    shards = create_shards(110) | {
        2: ShardObservation(LogState(47, Consumer(1, 30)), []),
        3: ShardObservation(LogState(0, None), []),
        4: ShardObservation(LogState(5, Consumer(1, 0)), []),
    }
    status = build_status(source=SourceObservation(publication, Controls()), shards=shards)
    assert {s.shard_index: s.backlog_records for s in status.shards} == {0: 10, 2: 7, 3: 0, 4: 5}
    assert (status.state, status.alerts) == ("ok", [])


def test_either_site_supplies_the_point():
    without_backup = build_status(backup=None)
    without_primary = build_status(source=None, shards={0: UnreachableError("refused")})

    for status in (without_backup, without_primary):
        assert (status.state, status.point_id, status.point_age_seconds) == ("lagging", 7, 60)
    assert (without_backup.backlog_records, without_primary.backlog_records) == (10, None)


@pytest.mark.parametrize("publication", [PUBLICATION, None])
def test_backlog_omits_the_indexes_that_a_new_registration_skips(publication):
    origin_index = 10**14
    log = LogState(origin_index + 530, Consumer(2, origin_index + 520, origin_index))
    flag_ranges = [IndexRange(100, 250), IndexRange(origin_index + 500, origin_index + 520)]
    status = build_status(
        source=SourceObservation(publication, Controls()),
        shards={0: ShardObservation(log, flag_ranges)},
    )
    assert status.backlog_records == 30


def test_warning_before_the_cap_has_the_time_left():
    [alert] = build_status(shards=create_shards(700)).alerts  # 600 records in 60 seconds.
    assert alert.name == "backlog_near_cap"
    assert "600 of at most 1,000 records; 40 s left" in alert.message


def test_comparison_estimate_extrapolates_the_inode_rate():
    status = build_status(
        backup=replace(BACKUP, full_walk_reason="lost", walk=WALK),
        source=SourceObservation(PUBLICATION, Controls(), totals=(1000, 10**6)),
    )
    assert status.sync_progress == SyncProgress(WALK.reason, 250, 1000, 180)
    assert "250 of about 1,000 inodes, about 3 min left" in format_status(status)


@pytest.mark.parametrize(
    ("walk", "pending_bytes"), [(replace(WALK, visited_bytes=500_000), 400_000), (None, 900_000)]
)
def test_initial_sync_estimate_counts_the_copied_bytes(walk, pending_bytes):
    pending = PendingStatus(file_count=1, byte_count=pending_bytes, bytes_per_second=100_000 / 60)
    status = build_status(
        backup=BackupStatus(is_initial_sync=True, walk=walk, pending=pending),
        source=SourceObservation(PUBLICATION, Controls(), totals=(1000, 10**6)),
    )
    assert status.sync_progress.estimated_seconds_left == pytest.approx(540)
    assert "initial sync: 100.0 kB of about 1.0 MB" in format_status(status)


@pytest.mark.parametrize(
    ("walk", "expected_bytes", "expected_seconds"),
    [(replace(WALK, visited_inode_count=500, visited_bytes=2000), 4000, 180), (None, None, 10)],
)
def test_initial_sync_estimate_omits_excluded_data(
    monkeypatch, walk, expected_bytes, expected_seconds
):
    monkeypatch.setitem(globals(), "CONFIG", replace(CONFIG, paths=PathsConfig(["/scratch"])))
    pending = PendingStatus(file_count=1, byte_count=1000, bytes_per_second=100)
    progress = build_status(
        backup=BackupStatus(is_initial_sync=True, walk=walk, pending=pending),
        source=SourceObservation(PUBLICATION, Controls(), totals=(1000, 10**9)),
    ).sync_progress
    assert progress.estimated_bytes == expected_bytes
    assert progress.estimated_seconds_left == pytest.approx(expected_seconds)


def test_receiver_that_cannot_read_the_newest_point_makes_the_state_damaged():
    reports = []
    errors = ErrorSet(reports.append)
    errors.set_error("compaction", "another error")
    errors.set_error("data scrub", str(UnrestorableError("InvalidObjectState")))
    status = build_status(nodes=[SENDER, replace(RECEIVER, errors=reports[-1:])])
    assert (status.state, [alert.name for alert in status.alerts]) == ("damaged", ["point_damaged"])


def test_unreachable_source_servers_are_named():
    status = build_status(
        shards={0: UnreachableError("refused")}, backup=create_backup(unavailable_servers=["oss1"])
    )
    assert status.unreachable_servers == ["mds0", "oss1"]
    assert "Servers down:    mds0,oss1" in format_status(status)


def test_only_lasting_changes_are_reported():
    ok, lagging = build_status(), build_status(backup=None)
    statuses = [ok, ok, ok, lagging, ok, ok, lagging, lagging, lagging, ok, ok]
    events = filter(None, map(ChangeDetector("sender0", "sender").detect_change, statuses))

    transitions = [(event.previous_state, event.state) for event in events]
    assert transitions == [(None, "ok"), ("ok", "lagging"), ("lagging", "ok")]


def test_second_node_reports_only_while_the_first_is_unreachable():
    detector = ChangeDetector("sender0", "sender")
    healthy = build_status(nodes=[NodeStatus(name="sender1", role="sender"), SENDER, RECEIVER])
    degraded = build_status(nodes=[DEAD_SENDER, SENDER, RECEIVER])

    events = map(detector.detect_change, [healthy, healthy, degraded, degraded, healthy, healthy])
    assert [index for index, event in enumerate(events) if event] == [3]


def test_hung_query_times_out_and_is_not_repeated(monkeypatch):
    monkeypatch.setattr(observer, "_PROBE_TIMEOUT_SECONDS", 0.01)
    released = threading.Event()
    old_threads = set(threading.enumerate())
    probe = Probe(released.wait)
    for _ in range(3):
        probe.start_query()
        assert isinstance(probe.wait_for_result(), UnreachableError)
    assert len(set(threading.enumerate()) - old_threads) == 1
    released.set()


def test_estimate_includes_deleted_files_that_the_job_still_copies():
    pending = PendingStatus(file_count=1, byte_count=100, job_byte_count=400, bytes_per_second=10)
    assert pending.seconds_left == 40


@pytest.mark.parametrize(
    ("changes", "expected_cause"),
    [
        ({}, "the backup was promoted"),
        ({"point_id": 8}, "the repository was rolled back: it ends at point 7"),
        ({"failback_count": 1}, "the repository was rolled back into a failover"),
    ],
)
def test_promotion_is_distinguished_from_a_rollback(changes, expected_cause):
    progress = RepositoryProgress(
        repository_id="unused",
        point_id=7,
        complete_point_id=7,
        pending_file_count=0,
        failback_count=0,
        is_promoted=True,
    )
    [alert] = build_status(
        backup=replace(BACKUP, is_promoted=True, promoted_progress=progress),
        source=SourceObservation(replace(PUBLICATION, **changes), Controls()),
    ).alerts
    assert alert.message.startswith(expected_cause)
