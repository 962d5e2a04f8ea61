"""Each check accepts a correct history, and rejects it after one change."""

import os
import random
from types import SimpleNamespace

import pytest

from fidsync.config import MonitoringConfig, ReplicationConfig, RetentionConfig
from tests.faults import history
from tests.faults.checker import check_history, list_missing_observations
from tests.faults.disks import DurabilityModel, LoopVolume, can_mount_volumes
from tests.faults.model import STRIPE_BYTES, Model, Operation

SECOND = 10**9
CONFIG = SimpleNamespace(
    replication=ReplicationConfig(),
    retention=RetentionConfig(keep_all_seconds=60),
    monitoring=MonitoringConfig(),
    source=SimpleNamespace(barrier_stops_storage=True),
    senders=["sender0"],
)


def create_operation(client_name, start, end, name, file_name, **fields):
    operation = Operation(name, f"/checked/shard0/{client_name}-{file_name}", **fields)
    return history.OperationReturned(
        client_name, start * SECOND, operation, start, time_ns=end * SECOND
    )


def create_point(point_id, start, end, indexes=(10,), complete_point_id=None):
    name = f"cut{start}"
    fields = name, point_id, list(indexes), complete_point_id or point_id
    return [
        history.CutTaken(name, start * SECOND, time_ns=end * SECOND),
        history.ManifestSubmitted(*fields, time_ns=end * SECOND + 1),
        history.WindowConfirmed(end * SECOND, *fields, time_ns=end * SECOND + 2),
    ]


def create_point_read(point_id, operations):
    model = Model()
    for event in operations:
        model.apply_operation(event.operation, event.created_fid)
    return history.PointRead(point_id, model.create_tree())


def list_violated_promises(*events):
    return list(check_history(events, CONFIG))


OPERATIONS = {
    "before": create_operation("first", 1, 2, "mkdir", "before"),
    "early": create_operation("first", 11, 12, "mkdir", "early"),
    "late": create_operation("second", 13, 14, "mkdir", "late"),
    "after": create_operation("second", 21, 22, "mkdir", "after"),
}


@pytest.mark.parametrize(
    ("included_names", "expected"),
    [
        (["before"], []),
        (["before", "early"], []),
        (["before", "early", "late"], []),
        ([], ["consistency"]),
        (["before", "late"], ["consistency"]),
        (["before", "early", "late", "after"], ["consistency"]),
    ],
)
def test_point_must_be_one_moment_of_its_cut(included_names, expected):
    read = create_point_read(1, [OPERATIONS[name] for name in included_names])
    assert list_violated_promises(*OPERATIONS.values(), *create_point(1, 10, 20), read) == expected


def test_refreshed_point_must_match_its_later_cut():
    events = [
        *OPERATIONS.values(),
        *create_point(1, 3, 4),
        create_point_read(1, [OPERATIONS["before"]]),
    ]
    assert list_violated_promises(*events, *create_point(1, 5, 6)) == []
    assert list_violated_promises(*events, *create_point(1, 15, 16)) == ["consistency"]


def test_recreated_file_differs_from_its_predecessor():
    operations = [
        create_operation("first", 1, 2, "create", "file"),
        create_operation("first", 3, 4, "unlink", "file"),
        create_operation("first", 5, 6, "create", "file"),
    ]
    events = [*operations, *create_point(1, 7, 8)]
    assert list_violated_promises(*events, create_point_read(1, operations)) == []
    assert list_violated_promises(*events, create_point_read(1, operations[:1])) == ["consistency"]


@pytest.mark.parametrize(
    ("cut_start", "written_bytes", "expected"),
    [(4, STRIPE_BYTES, []), (4, 4096, ["consistency"]), (7, STRIPE_BYTES, ["consistency"])],
)
def test_write_in_progress_may_lack_whole_stripes(cut_start, written_bytes, expected):
    create = create_operation("first", 1, 2, "create", "file")
    write = create_operation("first", 3, 6, "write", "file", length=2 * STRIPE_BYTES)
    part = create_operation("first", 3, 6, "write", "file", length=written_bytes)
    events = [create, write, *create_point(1, cut_start, cut_start + 1)]
    assert list_violated_promises(*events, create_point_read(1, [create, part])) == expected


@pytest.mark.parametrize(("cut_start", "expected"), [(2, []), (5, ["consistency"])])
def test_storage_without_a_barrier_may_lack_only_writes_during_the_cut(
    cut_start, expected, monkeypatch
):
    create = create_operation("first", 0, 1, "create", "file")
    write = create_operation("first", 3, 4, "write", "file", length=10)
    mkdir = create_operation("first", 6, 7, "mkdir", "later")
    events = [
        create,
        write,
        mkdir,
        *create_point(1, cut_start, 8),
        create_point_read(1, [create, mkdir]),
    ]
    assert list_violated_promises(*events) == ["consistency"]
    monkeypatch.setattr(CONFIG.source, "barrier_stops_storage", False)
    assert list_violated_promises(*events) == expected


NOW = 100 * SECOND
BASE_HISTORY = [
    *create_point(1, 1, 2, [5]),
    history.SyncReturned(0, 1, "held", time_ns=3 * SECOND),
    *create_point(2, 4, 5, [7]),
    *create_point(3, 90, 91, [10]),
    history.FlagStored(0, 8, 20, time_ns=92 * SECOND),
    history.FlagStored(0, 25, 30, time_ns=92 * SECOND),
    history.PathLinked("durable", "durable.tmp", time_ns=1),
    history.PathLinked("unsynced_data", "unsynced_data.tmp", time_ns=1),
    history.PathLinked("unsynced_entry", "unsynced_entry.tmp", time_ns=3),
    history.PathLinked("repeated", "durable.tmp", time_ns=1),
    history.PathLinked("repeated", "unsynced_data.tmp", time_ns=1),
    history.PathSynced("durable.tmp", 0, time_ns=0),
    history.PathSynced("unsynced_entry.tmp", 0, time_ns=0),
    history.PathSynced(".", 2, time_ns=4),
]
MKDIR = Operation("mkdir", "/checked/shard0/first-directory")


@pytest.mark.parametrize(
    ("promise", "event_type", "correct_fields", "wrong_fields"),
    [
        ("purge_safety", history.RecordsCleared, (0, 20), (0, 30)),
        ("purge_safety", history.RecordsCleared, (0, 1), (0, 0)),
        ("purge_safety", history.FlagDeleted, (0, 10), (0, 20)),
        ("durability", history.ObjectsConfirmed, (["durable"],), (["unsynced_data"],)),
        ("durability", history.ObjectsConfirmed, (["durable"],), (["unsynced_entry"],)),
        ("durability", history.ObjectsConfirmed, (["durable"],), (["repeated"],)),
        (
            "monotonicity",
            history.WindowConfirmed,
            (0, "cut4", 2, [7], 2),
            (NOW, "cut4", 2, [7], 3),
        ),
        ("retention", history.PointsListed, (NOW, [1, 3], 3), (NOW, [2, 3], 3)),
        ("retention", history.PointsListed, (NOW, [1, 3], 3), (NOW, [1, 2], 3)),
        ("retention", history.PointsListed, (NOW, [1, 3], 3), (NOW, [1, 3], 3, False, {}, 2)),
        ("monotonicity", history.PointsListed, (NOW, [1, 3], 3), (NOW, [1, 3], 1)),
        ("no_rescan", history.IdleSubtreeRead, ("cut1", 1), ("cut4", 1)),
        ("sync", history.SyncReturned, (89 * SECOND, 3, None), (91 * SECOND, 3, None)),
        ("no_silent_lag", history.StatusReturned, (4 * NOW, "lagging"), (4 * NOW, "ok")),
        ("primary_protection", history.SnapshotsCounted, (3,), (4,)),
        (
            "primary_protection",
            history.OperationReturned,
            ("first", 98 * SECOND, MKDIR, 1),
            ("first", 90 * SECOND, MKDIR, 1),
        ),
    ],
)
def test_wrong_event_violates_promise(promise, event_type, correct_fields, wrong_fields):
    assert list_violated_promises(*BASE_HISTORY, event_type(*correct_fields, time_ns=NOW)) == []
    assert list_violated_promises(*BASE_HISTORY, event_type(*wrong_fields, time_ns=NOW)) == [
        promise
    ]


@pytest.mark.parametrize(("point_id", "indexes"), [(2, [11]), (3, [11]), (4, [9])])
def test_later_cut_must_advance(point_id, indexes):
    assert list_violated_promises(*BASE_HISTORY, *create_point(point_id, 95, 96, indexes)) == [
        "monotonicity"
    ]


def test_probe_that_records_nothing_is_reported():
    messages = list_missing_observations(BASE_HISTORY, has_directory_repository=True)
    assert "no RecordsCleared event" in messages
    assert "no CutTaken event" not in messages


def test_power_loss_drops_unsynced_objects(tmp_path):
    model = DurabilityModel()
    for event in sorted(BASE_HISTORY, key=lambda event: event.time_ns):
        model.apply_event(event)
        if isinstance(event, history.PathLinked):
            (tmp_path / event.path).write_text("data")
    model.cut_power(tmp_path, random.Random(0))
    contents = {path.name: path.read_text() for path in tmp_path.iterdir()}
    assert contents == {"durable": "data", "unsynced_data": "", "repeated": ""}


@pytest.mark.skipif(not can_mount_volumes(), reason="needs root and loop devices")
def test_power_loss_drops_unsynced_writes_of_a_volume(tmp_path):
    path = tmp_path / "volume" / "log"
    path.parent.mkdir()
    path.touch()
    volume = LoopVolume(path.parent)
    try:
        with path.open("ab", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
            file.write(b" unsynced")
        volume.cut_power()
        assert path.read_bytes() == b"synced"
    finally:
        volume.unmount()
