"""Scripts that bound what a job, a rule or a lost record may cost everything else."""

from unittest import mock

import pytest

from fidsync.sender.coordinator.budget import LinkShare
from fidsync.sender.coordinator.jobs import JobSupervisor
from tests.faults.model import STRIPE_BYTES
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, open_job, write_blocks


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
