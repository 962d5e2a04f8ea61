"""Which files count as exact while a storage server is down."""

from unittest import mock

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.records import RecordType
from fidsync.repository.query.pending import find_exact_point
from tests.faults import history
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, write_blocks
from tests.faults.simulation.source import FAILING_SERVER
from tests.faults.test_isolation import get_fid


@pytest.fixture
def simulation():
    with create_simulation(1, **OPTIONS) as simulation:
        yield simulation


def create_files(simulation):
    """Return the name of a file on the failing server, and that of one on another server."""
    for name in "ab":  # Each takes three operations, so one of them has an odd FID.
        write_blocks(simulation, name, data_seed=1, block_count=1)
    return sorted("ab", key=lambda name: -(get_fid(simulation, name) % 2))


def publish_points(simulation):
    for _ in range(3):  # Until the first clear of a log, all its FIDs are rechecked.
        for shard in simulation.source.shards:
            shard.append_record(RecordType.SETATTR, ROOT_FID)
        simulation.finish_replication()


def create_old_files(simulation):
    names = create_files(simulation)
    for _ in range(2):
        publish_points(simulation)
        simulation.clock.advance_time(86400)
    publish_points(simulation)
    return names


def lose_records(simulation):
    for shard in simulation.source.shards:
        shard.deregister_consumer("fidsync")


def is_exact_without_server(simulation, name):
    simulation.source.unavailable_servers = [FAILING_SERVER]
    manifest = simulation.run_cycle()
    assert manifest.last_point.unavailable_servers == [FAILING_SERVER]
    paths = [get_path(name).encode()]
    return bool(
        find_exact_point(simulation.open_repository(), manifest, paths, manifest.last_point_id)
    )


def finish_outage(simulation):
    simulation.source.unavailable_servers = []
    simulation.finish_replication()
    assert simulation.open_repository().read_manifest().last_point.is_complete
    assert not simulation.find_violations()


def test_old_file_is_exact_if_no_record_is_lost(simulation):
    assert is_exact_without_server(simulation, create_old_files(simulation)[0])


@pytest.mark.parametrize("was_down", [False, True])
def test_lost_records_make_only_the_files_of_the_server_pending(simulation, was_down):
    name, other_name = create_old_files(simulation)
    if was_down:
        assert is_exact_without_server(simulation, name)
        simulation.source.unavailable_servers = []
    write_blocks(simulation, name, data_seed=2, block_count=1)
    lose_records(simulation)
    assert not is_exact_without_server(simulation, name)
    assert not is_exact_without_server(simulation, name)
    assert is_exact_without_server(simulation, other_name)
    finish_outage(simulation)


def test_write_back_that_follows_the_loss_of_its_record_is_pending(simulation):
    name, _ = create_old_files(simulation)
    simulation.client.execute_operation("open", get_path(name))
    simulation.client.execute_operation("close")
    lose_records(simulation)
    publish_points(simulation)
    simulation.client.execute_operation("write", get_path(name), length=100, value=5)
    assert not is_exact_without_server(simulation, name)
    finish_outage(simulation)


@pytest.mark.parametrize("has_later_cut", [False, True])
def test_old_loss_of_records_counts_until_a_later_cut(simulation, has_later_cut):
    name, _ = create_old_files(simulation)
    lose_records(simulation)
    publish_points(simulation)
    simulation.clock.advance_time(86400)
    if has_later_cut:
        publish_points(simulation)
    assert is_exact_without_server(simulation, name) == has_later_cut


def test_no_path_is_exact_if_the_files_of_the_server_are_unknown(simulation):
    name, _ = create_old_files(simulation)
    assert is_exact_without_server(simulation, name)
    with mock.patch("fidsync.receiver.selection._PAGE_FID_COUNT", 1):
        simulation.source.shards[0].boot_id += "0"
        assert not is_exact_without_server(simulation, name)
        assert not is_exact_without_server(simulation, name)
    assert not simulation.open_repository().read_manifest().position.unread_fids
    finish_outage(simulation)


def test_unchanged_file_is_not_read_when_its_server_returns(simulation):
    name, _ = create_files(simulation)
    publish_points(simulation)
    simulation.source.idle_fids.add(get_fid(simulation, name))
    read_count = len(simulation.history.read_events(history.IdleSubtreeRead))
    assert not is_exact_without_server(simulation, name)
    finish_outage(simulation)
    assert len(simulation.history.read_events(history.IdleSubtreeRead)) == read_count


def test_pending_file_is_read_when_its_server_is_retired(simulation):
    name, _ = create_files(simulation)
    publish_points(simulation)
    assert not is_exact_without_server(simulation, name)
    simulation.source.unavailable_servers = []
    simulation.source.list_retired_servers = lambda: [FAILING_SERVER]
    simulation.source.failing_method = "read_inodes"
    simulation.source.unreadable_fids = {fid := get_fid(simulation, name)}
    assert fid in simulation.run_cycle().position.unreadable_fids


def test_recent_file_is_pending_although_the_coordinator_clock_is_ahead(simulation):
    name, _ = create_files(simulation)
    with mock.patch("fidsync.control.cut.time") as clock:
        clock.monotonic, clock.monotonic_ns = (
            simulation.clock.read_seconds,
            simulation.clock.read_ns,
        )
        clock.time_ns.return_value = 2_000_000_000 * 10**9
        publish_points(simulation)
        assert not is_exact_without_server(simulation, name)


def test_recent_file_is_pending_whatever_its_times(simulation):
    """A long window can see an old write, and the record of a second one without its data."""
    name, _ = create_old_files(simulation)
    write_blocks(simulation, name, data_seed=2, block_count=1)
    simulation.clock.advance_time(86400)
    simulation.client.create_directory(get_path("new"))
    simulation.finish_replication()
    assert not is_exact_without_server(simulation, name)


def test_records_stay_while_the_data_of_a_returned_server_is_pending(simulation):
    def get_positions():
        return [
            shard.get_log_state("fidsync").consumer.position for shard in simulation.source.shards
        ]

    name, _ = create_old_files(simulation)
    positions = get_positions()
    write_blocks(simulation, name, data_seed=2, block_count=1)
    assert not is_exact_without_server(simulation, name)
    simulation.source.unavailable_servers = []
    simulation.source.failing_method = "read_data"
    simulation.source.unreadable_fids = {get_fid(simulation, name)}
    for _ in range(2):
        assert simulation.run_cycle().pending.files.fids
        assert get_positions() == positions
    simulation.source.unreadable_fids = set()
    finish_outage(simulation)
    assert get_positions() != positions
