"""Scripts that bound what a job, a rule or a lost record may cost everything else."""

import functools
import stat
from unittest import mock

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import MAX_FID, ROOT_FID, slice_fids
from fidsync.changelog.records import RecordType
from fidsync.control.state import SourceState
from fidsync.protocol.receiver import (
    FidPage,
    IncludedInodes,
    ListJobRanges,
    MeasurePendingData,
    OrphanInodes,
    SelectInodes,
)
from fidsync.receiver.bases import record_lookup
from fidsync.receiver.handlers import HANDLERS
from fidsync.receiver.lookups import list_job_ranges
from fidsync.receiver.selection import select_inodes
from fidsync.repository.format.tables import PARENTS
from fidsync.repository.query.view import View
from fidsync.sender.backfill.supervisor import JobSupervisor
from tests.faults.model import STRIPE_BYTES
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, open_job, write_blocks
from tests.faults.simulation.steps import SHARED_DIRECTORIES


@pytest.fixture
def simulation():
    with create_simulation(1, **OPTIONS) as simulation:
        yield simulation
        simulation.finish_replication()
        assert not simulation.find_violations()


def get_fid(simulation, name):
    return simulation.client.model.inodes[get_path(name)].fid


def start_writing(simulation, name, block_count, data_seed):
    simulation.client.execute_operation("create", get_path(name))
    for index in range(block_count):
        fields = {"offset": index * STRIPE_BYTES + 100_000, "length": 8192, "value": data_seed}
        simulation.client.execute_operation("write", **fields)


def test_smallest_change_passes_a_job_that_needs_the_whole_link(simulation):
    write_blocks(simulation, "log", data_seed=3, block_count=1)
    simulation.finish_replication()
    open_job(simulation, "checkpoint")
    write_blocks(simulation, "large", data_seed=2)
    simulation.client.execute_operation("write", get_path("log"), offset=108_192, length=7)
    with mock.patch.object(JobSupervisor, "get_link_share", return_value=100):
        manifest = simulation.run_cycle()
    assert list(manifest.pending.later.fids) == [get_fid(simulation, "large")]
    assert manifest.last_point.stats.data_bytes == 7


def test_job_advances_to_a_point_with_less_unfinished_data(simulation):
    simulation.finish_replication()
    write_blocks(simulation, "checkpoint", data_seed=1, block_count=4)
    start_writing(simulation, "new", block_count=4, data_seed=2)
    assert simulation.run_cycle().backfill
    simulation.client.execute_operation("close")
    simulation.client.execute_operation("rename", get_path("new"), get_path("checkpoint"))
    manifest = simulation.run_cycle()
    assert manifest.backfill.point_id == manifest.last_point_id


def test_job_keeps_a_finished_checkpoint_that_is_being_recreated(simulation):
    simulation.finish_replication()
    write_blocks(simulation, "checkpoint", data_seed=1, block_count=5)
    point_id = simulation.run_cycle().backfill.point_id
    simulation.client.execute_operation("unlink", get_path("checkpoint"))
    start_writing(simulation, "checkpoint", block_count=2, data_seed=2)
    assert simulation.run_cycle().backfill.point_id == point_id


@pytest.mark.parametrize("other_names", [[], ["x", "y", "z"]])  # Fewer or more than the entries.
def test_job_copies_nothing_that_was_moved_under_an_excluded_path(simulation, other_names):
    simulation.change_path_rules({"exclude": SHARED_DIRECTORIES[1:]})
    for name in ("moved", "moved/child"):
        simulation.client.create_directory(get_path(name))
    simulation.finish_replication()
    open_job(simulation, "moved/a", "moved/child/b", "moved/child/c", *other_names)
    simulation.run_cycle()  # It rechecks the files of the previous window.
    simulation.source.snapshots.clear()  # The next window opens another job.
    simulation.client.execute_operation("rename", get_path("moved"), get_path("moved", 1))
    with mock.patch("fidsync.receiver.lookups._PENDING_PAGE_FILE_COUNT", 1):
        pending_fids = set(simulation.run_cycle().pending.files.fids)
    assert pending_fids == {get_fid(simulation, name) for name in other_names}


def test_excluded_file_with_unreadable_attributes_leaves_points_complete():
    with create_simulation(1, **OPTIONS) as simulation:
        source, repository = simulation.source, simulation.open_repository()
        write_blocks(simulation, "old", data_seed=1, block_count=1)
        simulation.finish_replication()
        write_blocks(simulation, "new", data_seed=2, block_count=1)
        fids = BitMap64(get_fid(simulation, name) for name in ("old", "new"))
        source.failing_method, source.unreadable_fids = "read_inodes", set(fids)
        assert not simulation.run_cycle().last_point.is_complete

        SourceState(source, "fidsync").update_controls(lambda _: {"excluded_fids": fids})
        assert (point := simulation.run_cycle().last_point).is_complete
        with repository.open_point() as view:
            inodes = view.read_inodes(fids)["mode", "link_count", "size", "data_version"]
        assert inodes.rows() == [(stat.S_IFREG, 1, 0, None)] * 2

        SourceState(source, "fidsync").update_controls(lambda _: {"excluded_fids": BitMap64()})
        simulation.finish_replication()
        # The checker does not model `fidsync exclude`, so it rejects exactly that point.
        for messages in simulation.find_violations().values():
            assert all(message.startswith(f"point {point.point_id} ") for message in messages)


def slow_down_inclusion(simulation):
    """Make the search for included files take a whole window for each."""

    def select_first_inode(repository, request):
        page = select_inodes(repository, request)
        fids = slice_fids(page.fids, request.start_fid, MAX_FID)
        if not isinstance(request.selection, IncludedInodes) or len(fids) < 2:
            return page
        simulation.clock.advance_time(10)
        return FidPage(fids[:1], fids[1])

    return mock.patch.dict(
        HANDLERS, {SelectInodes: functools.partial(record_lookup, select_first_inode)}
    )


def test_log_that_was_never_cleared_causes_no_repeated_reads():
    with create_simulation(1, **OPTIONS) as simulation:
        simulation.client.create_directory(get_path("directory"))
        simulation.finish_replication()
        simulation.client.execute_operation("chmod", get_path("directory"), value=1)
        open_job(simulation, "file")
        simulation.run_cycle()
        simulation.source.idle_fids.add(get_fid(simulation, "directory"))
        assert not any(
            s.get_log_state("fidsync").consumer.position for s in simulation.source.shards
        )
        simulation.run_cycle()
        assert not simulation.find_violations()


@pytest.mark.parametrize("is_restart", [True, False])
def test_lost_records_during_a_walk_cause_no_scan_of_either_site(is_restart):
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 4}) as simulation:
        client = simulation.client
        simulation.change_path_rules({"exclude": SHARED_DIRECTORIES[1:]})
        simulation.finish_replication()
        for depth in range(6):
            client.create_directory(get_path("a" + "/a" * depth, 1))
        complete_point_id = simulation.run_cycle().newest_point.point_id
        client.execute_operation("rename", get_path("a", 1), get_path("a"))
        assert simulation.run_cycle().position.walk.missing_fids
        if is_restart:
            simulation.source.shards[0].boot_id += "0"
        else:
            simulation.source.shards[0].deregister_consumer("fidsync")
        handler = mock.Mock(wraps=HANDLERS[SelectInodes])
        with mock.patch.dict(HANDLERS, {SelectInodes: handler}):
            simulation.finish_replication()
        expected = set() if is_restart else {OrphanInodes(complete_point_id)}
        assert {call.args[1].selection for call in handler.mock_calls} == expected
        assert not simulation.find_violations()


@pytest.mark.parametrize("is_restart", [True, False])
def test_unrecorded_deletion_in_an_unlisted_directory_leaves_no_orphan(is_restart):
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 4}) as simulation:
        client = simulation.client
        for depth in range(6):
            client.create_directory(deepest_path := get_path("a" + "/a" * depth))
        client.execute_operation("create", f"{deepest_path}/file")
        client.execute_operation("close")
        simulation.run_cycle()
        client.execute_operation("chmod", f"{deepest_path}/file", value=1)  # It names no directory.
        for shard in simulation.source.shards:  # Until its first clear, all FIDs are rechecked.
            shard.append_record(RecordType.SETATTR, ROOT_FID)
        for _ in range(2):  # The second window rechecks the file for the last time.
            assert simulation.run_cycle().position.walk
        client.execute_operation("open", f"{deepest_path}/file")
        client.execute_operation("unlink", f"{deepest_path}/file")  # Open, so not the last link.
        if is_restart:
            simulation.source.shards[0].boot_id += "0"
        else:
            for shard in simulation.source.shards:
                shard.deregister_consumer("fidsync")
        simulation.finish_replication()
        assert not simulation.find_violations()


def test_points_stay_complete_while_the_backup_is_searched_for_included_files():
    with create_simulation(1, **OPTIONS) as simulation:
        names, repository = ["a.tmp", "b.tmp"], simulation.open_repository()
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        for name in names:
            write_blocks(simulation, name, data_seed=1, block_count=1)
        simulation.finish_replication()
        simulation.change_path_rules({"exclude": ["*.log"]})
        with slow_down_inclusion(simulation):
            point = simulation.run_cycle().last_point
            assert (point.is_complete, point.exclude_patterns) == (True, ["*.tmp", "*.log"])
            simulation.finish_replication()
        with repository.open_point() as view:
            assert view.point.exclude_patterns == ["*.log"]
        # The checker expects the configured rules at once, as in a backup that one window searches.
        [(promise, [message])] = simulation.find_violations().items()
        assert message.startswith(f"point {point.point_id} has the rules"), promise


def test_lost_entry_of_a_deleted_file_leaves_no_parents_row(simulation):
    simulation.finish_replication()
    for name in ("kept", "deleted"):
        simulation.client.create_directory(get_path(name))
    fids = [get_fid(simulation, name) for name in ("kept", "deleted")]
    manifest, repository = simulation.run_cycle(), simulation.open_repository()
    for run in repository.catalog.list_runs(manifest):
        if run.table == "entries" and run.min_point_id == manifest.last_point_id:
            simulation.damager.destroy_object(run.object_key, has_idle_files=False)
    simulation.client.execute_operation("rmdir", get_path("deleted"))
    simulation.finish_replication()
    simulation.scrub_repository()
    with repository.open_point() as view:
        assert view.read_rows(PARENTS, BitMap64(fids))["fid"].to_list() == fids[:1]


def test_lost_entry_of_a_file_that_was_deleted_without_a_record_leaves_no_inode(simulation):
    simulation.finish_replication()
    write_blocks(simulation, "deleted", data_seed=1, block_count=1)
    fid, manifest = get_fid(simulation, "deleted"), simulation.run_cycle()
    for _ in range(2):  # The first windows recheck the file.
        simulation.run_cycle()
    repository = simulation.open_repository()
    for run in repository.catalog.list_runs(manifest):
        if run.table == "entries" and run.min_point_id == manifest.last_point_id:
            simulation.damager.destroy_object(run.object_key, has_idle_files=False)
    simulation.client.execute_operation("unlink", get_path("deleted"))
    for shard in simulation.source.shards:
        shard.deregister_consumer("fidsync")
    simulation.finish_replication()
    with repository.open_point() as view:
        assert view.read_inodes(BitMap64([fid])).is_empty()


def test_new_job_finds_its_ranges_without_a_scan(simulation):
    simulation.finish_replication()
    open_job(simulation, "checkpoint")
    repository = simulation.open_repository()
    job = repository.read_manifest().backfill
    with mock.patch.object(View, "scan_table", side_effect=AssertionError):
        page = list_job_ranges(repository, ListJobRanges(0, False, plan_id=job.job_id))
        data = HANDLERS[MeasurePendingData](repository, MeasurePendingData(job.point_id))
    assert list(page.fids) == [get_fid(simulation, "checkpoint")]
    assert data.total_bytes > 0
