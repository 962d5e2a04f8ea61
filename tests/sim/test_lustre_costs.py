from types import SimpleNamespace

import pytest
from pyroaring import BitMap64

from fidsync.config import ReplicationConfig
from fidsync.control.cut import SourceController
from fidsync.sim.metadata.call_queues import CallQueues, ReserveTime
from fidsync.source.simulator import lustre_costs


@pytest.fixture
def delays(monkeypatch):
    monkeypatch.setattr(lustre_costs, "time", SimpleNamespace(sleep=(delays := []).append))
    return delays


def test_neighbors_of_written_and_deleted_files_are_reported_once(create_file_system, delays):
    file_system = create_file_system(1, 1, lustre_costs={})
    client = file_system.client
    controller = SourceController(file_system.source, ReplicationConfig())
    controller.register_consumer()
    fids = [client.write_file(f"/{index}", b"old") for index in range(100)]
    cut = controller.take_cut("first", None).cut
    client.write_file("/40", b"new")
    client.unlink("/70")
    result = controller.take_cut("second", cut)
    assert result.unlogged_fids == BitMap64(fids[31:70] + fids[71:95])
    client.write_file("/40", b"newer")
    result = controller.take_cut("third", result.cut)
    assert result.unlogged_fids == BitMap64([fids[40]])
    client.write_file("/10", b"new")
    assert controller.take_cut("fourth", result.cut).unlogged_fids == BitMap64(fids[:31])


def test_inode_reads_wait_for_the_call_slots(create_file_system, delays, monkeypatch):
    monkeypatch.setattr(lustre_costs, "_CALL_SECONDS", 10)
    file_system = create_file_system(1, 1, lustre_costs={"call_slot_count": 2, "agent_count": 1})
    fid = file_system.client.write_file("/file", b"")
    SourceController(file_system.source, ReplicationConfig()).create_snapshot("name")
    assert len(file_system.source.open_snapshot("name").read_inodes(BitMap64([fid]))) == 1
    assert delays[-1] == pytest.approx(7 * 10 / 2)


def test_reads_wait_for_the_mount_but_lists_of_changes_do_not(create_file_system, delays):
    source = create_file_system(1, 1, lustre_costs={}, snapshot_mount_seconds=1000).source
    (controller := SourceController(source, ReplicationConfig())).register_consumer()
    controller.take_cut("second", controller.take_cut("first", None).cut)
    assert max(delays) < 500
    source.open_snapshot("second").list_links(BitMap64())
    assert max(delays) > 500


def test_reservations_of_one_queue_add_up():
    queues = CallQueues()
    delays = [queues.reserve_time(ReserveTime(name, 1000)) for name in ("a", "a", "b")]
    assert delays == pytest.approx([1000, 2000, 1000], abs=100)


@pytest.mark.parametrize(("mount_seconds", "expected_interval"), [(10, 25), (40, 80)])
def test_interval_follows_the_mount(create_file_system, delays, mount_seconds, expected_interval):
    file_system = create_file_system(1, 1, lustre_costs={}, snapshot_mount_seconds=mount_seconds)
    settings = ReplicationConfig(min_interval_seconds=25, max_frozen_fraction=1)
    (controller := SourceController(file_system.source, settings)).create_snapshot("name")
    assert controller.cut_interval_seconds == expected_interval
