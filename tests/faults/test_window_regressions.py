"""Scripts for defects that windows once had. The history checker judges each."""

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.records import RecordType
from fidsync.sender.window.steps import WindowSteps
from fidsync.source_errors import BarrierError, SnapshotMissingError
from tests.faults.model import STRIPE_BYTES, Operation
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, open_job, write_blocks
from tests.faults.simulation.steps import SHARED_DIRECTORIES
from tests.faults.wrapping import patch_function


@pytest.fixture
def simulation(request):
    with create_simulation(1, **OPTIONS | getattr(request, "param", {})) as simulation:
        yield simulation


def get_fid(simulation, name):
    return simulation.client.model.inodes[get_path(name)].fid


def create_old_file(simulation):
    """Return the name of a file on the failing storage server that has not changed for hours."""
    for name in "abcd":
        write_blocks(simulation, name, data_seed=1, block_count=1)
        if get_fid(simulation, name) % 2:
            break
    for index in range(3):
        simulation.clock.advance_time(4000)
        simulation.client.create_directory(get_path(index, 1))
        simulation.finish_replication()
    return name


def test_time_that_is_set_before_the_first_clear(simulation):
    """Pending data prevents the clear, so the earlier record still suppresses that of `utime`."""
    execute_operation = simulation.client.execute_operation
    execute_operation("mkdir", get_path("directory"))
    simulation.finish_replication()
    execute_operation("chmod", get_path("directory"), value=1)
    open_job(simulation, "file")
    simulation.run_cycle()
    execute_operation("utime", get_path("directory"), value=1)
    simulation.run_cycle()
    assert not simulation.find_violations()


def test_pending_files_that_become_excluded(simulation):
    """One is excluded by a new rule, and one by the rename of its directory."""
    simulation.client.create_directory(get_path("directory"))
    simulation.finish_replication()
    open_job(simulation, "file", "directory/file")
    simulation.run_cycle()
    simulation.change_path_rules({"exclude": [get_path("file"), SHARED_DIRECTORIES[1]]})
    simulation.client.execute_operation("rename", get_path("directory"), get_path("directory", 1))
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_dense_copy_of_a_sparse_file_over_other_data(simulation):
    execute_operation, source = simulation.client.execute_operation, simulation.source
    source.reports_changed_ranges, source.extent_alignment = False, 1

    def write_block_ends(operation_name, name):
        execute_operation(operation_name, get_path(name))
        for end_offset in (STRIPE_BYTES, 2 * STRIPE_BYTES):
            execute_operation("write", offset=end_offset - 8192, length=8192, value=2)
        execute_operation("close")

    write_blocks(simulation, "disk.img", data_seed=1, block_count=1)
    write_block_ends("create", "disk.bak")
    simulation.finish_replication()
    execute_operation("truncate", get_path("disk.img"), length=0)
    write_block_ends("open", "disk.img")
    source.extent_alignment = STRIPE_BYTES
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_file_with_unreadable_extents_delays_no_window(simulation):
    point_id = simulation.run_cycle().last_point_id
    write_blocks(simulation, "file", data_seed=1)
    simulation.source.failing_method = "list_extents"
    simulation.source.unreadable_fids = {get_fid(simulation, "file")}
    assert simulation.run_cycle().last_point_id > point_id
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_root_that_was_unreadable_once_causes_no_rescan(simulation):
    simulation.finish_replication()
    simulation.source.apply_operation(Operation("chmod", "/", value=0o700))
    simulation.source.failing_method = "read_inodes"
    simulation.source.unreadable_fids = {ROOT_FID}
    assert not simulation.run_cycle().last_point.is_complete
    simulation.finish_replication()
    assert not simulation.find_violations()


@pytest.mark.parametrize("simulation", [{"walk_inodes_per_window": 4}], indirect=True)
def test_unrecorded_rename_out_of_an_excluded_path_during_initial_sync(simulation):
    simulation.change_path_rules(dict.fromkeys(["exclude", "priority"], SHARED_DIRECTORIES[:1]))
    simulation.client.create_directory(get_path("moved"))
    write_blocks(simulation, "moved/file", data_seed=1)
    for depth in range(12):
        simulation.client.create_directory(deepest_path := get_path("a" + "/a" * depth, 1))
    repository, fids = simulation.open_repository(), BitMap64([get_fid(simulation, "moved/file")])
    manifest = simulation.run_cycle()
    while repository.open_view(manifest, manifest.last_point_id).read_inodes(fids).is_empty():
        manifest = simulation.run_cycle()
    assert manifest.position.walk
    simulation.client.execute_operation("rename", get_path("moved"), f"{deepest_path}/moved")
    simulation.source.shards[0].boot_id += "0"
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_unrecorded_rename_into_a_new_directory_causes_no_rescan(simulation):
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    for name in ("a", "a/b", "a/b/c"):
        simulation.client.create_directory(get_path(name))
    for _ in range(3):
        simulation.finish_replication()
    simulation.source.idle_fids.add(get_fid(simulation, "a/b/c"))
    simulation.client.create_directory(get_path("new"))
    simulation.client.execute_operation("rename", get_path("a"), get_path("new/a"))
    simulation.source.shards[0].boot_id += "0"
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_write_between_two_outages_of_a_storage_server(simulation):
    name = create_old_file(simulation)
    simulation.toggle_storage_server()
    simulation.run_cycle()
    simulation.toggle_storage_server()
    simulation.client.execute_operation("open", get_path(name))
    simulation.client.execute_operation("write", length=100, value=5)
    simulation.toggle_storage_server()
    simulation.client.create_directory(get_path("new"))
    simulation.run_cycle()
    assert not simulation.find_violations()


def test_shard_restart_during_an_outage_of_a_storage_server(simulation):
    write_blocks(simulation, create_old_file(simulation), data_seed=2, block_count=1)
    simulation.toggle_storage_server()
    simulation.source.shards[0].boot_id += "0"
    simulation.run_cycle()
    assert not simulation.find_violations()


def test_loss_of_the_row_that_records_an_exclusion(simulation):
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    write_blocks(simulation, "file", data_seed=1, block_count=1)
    simulation.finish_replication()
    simulation.client.execute_operation("rename", get_path("file"), get_path("file.tmp"))
    manifest = simulation.run_cycle()
    for run in simulation.open_repository().catalog.list_runs(manifest):
        if run.table == "inodes" and run.min_point_id == manifest.last_point_id:
            simulation.damager.destroy_object(run.object_key, has_idle_files=False)
    simulation.client.execute_operation("rename", get_path("file.tmp"), get_path("file"))
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_loss_of_the_row_of_a_file_that_remains_excluded(simulation):
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    simulation.client.create_directory(get_path("a"))
    simulation.finish_replication()
    simulation.client.execute_operation("create", get_path("a/file"))
    simulation.client.execute_operation("write", length=100, value=1)
    simulation.run_cycle()
    # The file is compared because it is open, and only its `data_version` changes.
    simulation.client.execute_operation("rename", get_path("a"), get_path("a.tmp"))
    manifest = simulation.run_cycle()
    simulation.client.execute_operation("close")
    for run in simulation.open_repository().catalog.list_runs(manifest):
        if run.table == "inodes" and run.min_point_id == manifest.last_point_id:
            simulation.damager.destroy_object(run.object_key, has_idle_files=False)
    simulation.finish_replication()
    assert not simulation.find_violations()


@pytest.mark.parametrize(("delay_seconds", "is_complete"), [(0, False), (3, False), (30, True)])
def test_late_window_continues_if_it_can_be_complete(simulation, delay_seconds, is_complete):
    simulation.finish_replication()
    simulation.run_cycle()
    write_blocks(simulation, "file", data_seed=1, block_count=8)
    simulation.clock.advance_time(delay_seconds)
    assert simulation.run_cycle().last_point.is_complete == is_complete
    assert not simulation.find_violations()


def test_folded_write_and_a_shard_restart_during_an_outage_of_a_storage_server(simulation):
    write_blocks(simulation, name := create_old_file(simulation), data_seed=2, block_count=1)
    for shard in simulation.source.shards:
        for _ in range(4):
            shard.append_record(RecordType.SETATTR, ROOT_FID)
    simulation.enforce_cap()
    simulation.toggle_storage_server()
    simulation.source.shards[0].boot_id += "0"
    assert get_fid(simulation, name) in simulation.run_cycle().position.unread_fids


def test_write_back_that_follows_its_record_and_precedes_an_outage(simulation):
    execute_operation, name = simulation.client.execute_operation, create_old_file(simulation)
    execute_operation("open", get_path(name))
    execute_operation("close")
    for _ in range(3):
        simulation.run_cycle()
    execute_operation("write", get_path(name), length=100, value=5)
    simulation.toggle_storage_server()
    assert get_fid(simulation, name) in simulation.run_cycle().position.unread_fids


def test_records_of_a_file_on_a_stopped_storage_server_are_not_cleared(simulation):
    def count_records():
        logs = (shard.get_log_state("fidsync") for shard in simulation.source.shards)
        return sum(log.current_index - log.consumer.position for log in logs)

    write_blocks(simulation, create_old_file(simulation), data_seed=2, block_count=1)
    simulation.toggle_storage_server()
    for _ in range(2):
        simulation.run_cycle()
        assert count_records() == 1
    simulation.finish_replication()
    assert count_records() == 0


def test_write_of_an_evicted_client_that_precedes_an_outage(simulation):
    execute_operation, name = simulation.client.execute_operation, create_old_file(simulation)
    execute_operation("open", get_path(name))
    simulation.run_cycle()
    execute_operation("write", length=100, value=5)
    simulation.source.list_open_files = BitMap64
    simulation.toggle_storage_server()
    assert get_fid(simulation, name) in simulation.run_cycle().position.unread_fids


@pytest.mark.parametrize(
    ("is_reserved", "error_type", "message"),
    [
        (False, SnapshotMissingError, "has restarted since the cut"),
        (True, BarrierError, "restarted during a cut"),
    ],
)
def test_plan_is_abandoned_if_a_shard_restarts_before_its_log_is_read(
    simulation, is_reserved, error_type, message
):
    """The shard may run on a copy that lacks the records of the cut.

    With a reserved ID, the scan starts before the cut has ended.
    """

    def restart_shards(original, steps):
        for shard in simulation.source.shards:
            shard.boot_id += "0"
        return original(steps)

    simulation.finish_replication()
    simulation.client.create_directory(get_path("directory"))
    if not is_reserved:
        simulation._coordinator.discard_reservation()
    with (
        patch_function(WindowSteps, "scan_logs", restart_shards),
        pytest.raises(error_type, match=message),
    ):
        simulation._coordinator.run_cycle()
    simulation.finish_replication()
    assert not simulation.find_violations()
