"""Scripts that bound what a job, a rule or a lost record may cost everything else."""

import stat
from unittest import mock

import pytest
from pyroaring import BitMap64

from fidsync.sender.coordinator.budget import LinkShare
from fidsync.sender.coordinator.jobs import JobSupervisor
from fidsync.sender.state import SourceState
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
    simulation.finish_replication()
    open_job(simulation, "checkpoint")
    write_blocks(simulation, "large", data_seed=2)
    simulation.client.execute_operation("create", get_path("note"))
    simulation.client.execute_operation("write", length=7)
    simulation.client.execute_operation("close")
    with mock.patch.object(JobSupervisor, "get_link_share", return_value=LinkShare(100, True)):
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
