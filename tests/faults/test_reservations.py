"""Scripts for windows that start on a reserved plan ID. The history checker judges each."""

from unittest import mock

import pytest

from fidsync.protocol.receiver import CommitBackfill, GetManifest
from fidsync.repository.store.base import ObjectMissingError
from tests.faults.simulation.leader import LeaderSimulation
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import (
    OPTIONS,
    get_path,
    open_job,
    publish_without_confirmation,
    write_blocks,
)
from tests.faults.simulation.steps import UNTIL_END
from tests.faults.wrapping import patch_function


@pytest.fixture
def simulation(request):
    options = OPTIONS | getattr(request, "param", {})
    with create_simulation(1, simulation_class=LeaderSimulation, **options) as simulation:
        yield simulation


@pytest.mark.parametrize("has_records", [True, False])
def test_lost_publication_that_another_coordinator_replaces(simulation, has_records):
    """Both have the same cut and sequence number, but the second lacks the inode of a file."""
    simulation.finish_replication()
    write_blocks(simulation, "file", data_seed=1, block_count=1)
    source, first = simulation.source, simulation._coordinator
    with mock.patch.object(source, "destroy_snapshot"):
        lost = simulation.run_cycle()
    simulation._repository.read_base(lost.plan_id, lost.clock_ns)  # As the first lookup does.
    simulation.lose_unconfirmed_manifest()
    source.failing_method = "read_inodes"
    source.unreadable_fids = {simulation.client.model.inodes[get_path("file")].fid}
    simulation._coordinator = simulation._create_coordinator()
    with mock.patch.object(simulation._coordinator, "_finish_window"):
        second = simulation.run_cycle()
    assert (second.plan_id, second.position.cut) == (lost.plan_id, lost.position.cut)
    assert second.position.unread_fids and not lost.position.unread_fids

    source.unreadable_fids, simulation._coordinator = set(), first
    if not has_records:
        source.shards[0].boot_id += "0"
    simulation.run_cycle()
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_error_of_an_abandoned_job_ends(simulation):
    simulation.finish_replication()
    open_job(simulation, "file")
    simulation.source.snapshots.clear()
    simulation.finish_jobs()
    assert simulation._coordinator.jobs.error
    simulation._executor.seconds_per_pack = 0.01
    for _ in range(2):
        manifest = simulation.run_cycle()
    assert manifest.last_point.is_complete and not simulation._coordinator.jobs.error


@pytest.mark.parametrize("simulation", [{"min_interval_seconds": 20}], indirect=True)
def test_one_slow_confirmation_does_not_defer_all_later_ones(simulation):
    def delay_confirmation(original, request):
        if isinstance(request, GetManifest):
            simulation.clock.advance_time(25)
        return original(request)

    simulation.finish_replication()
    with patch_function(simulation._executor, "call", delay_confirmation):
        simulation.run_cycle()
    for _ in range(2):
        simulation.run_cycle()
    assert not simulation._store.has_unconfirmed_window()


def test_logs_are_cleared_beside_the_next_window(simulation):
    publish_without_confirmation(simulation)
    published = simulation.open_repository().read_manifest().position.cut.indexes

    def list_cleared_indexes():
        return [shard.get_log_state("").consumer.position for shard in simulation.source.shards]

    assert list_cleared_indexes() != published
    simulation.run_cycle()
    assert list_cleared_indexes() == published


def test_job_that_has_read_a_lost_run_commits_nothing(simulation, monkeypatch):
    # The job would send such short ranges as patches, without reading the stored ones.
    monkeypatch.setattr("fidsync.sender.tasks.chunks._MIN_COMPARED_BYTES", 1)
    write_blocks(simulation, "file", data_seed=0)
    simulation.finish_replication()
    repository = simulation.open_repository()
    runs = repository.catalog.list_runs(repository.read_manifest())
    open_job(simulation, "file")
    for run in runs:
        if run.table == "chunks":
            simulation.deleter.destroy_object(run.object_key, has_idle_files=True)
    job = repository.read_manifest().backfill
    simulation.run_job_until(CommitBackfill)
    simulation._jobs[-1].run_steps(UNTIL_END)
    assert isinstance(simulation._coordinator.jobs._running.error, ObjectMissingError)
    assert repository.read_manifest().backfill == job
