"""The coordinator refuses a repository that lacks anything which it has confirmed."""

import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from fidsync.cli import deregister, resync
from fidsync.control.state import SourceState
from fidsync.repository.commits.publication import PromotedError
from fidsync.repository.repository import Repository
from fidsync.sender.coordinator.planning import RepositoryMismatchError
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, open_job, write_blocks
from tests.faults.simulation.store import MemoryStore


@pytest.fixture
def simulation():
    with create_simulation(1, **OPTIONS | {"min_interval_seconds": 5}) as simulation:
        simulation.finish_replication()
        yield simulation


def save_repository(simulation):
    """Return a function that rolls the repository back to its present state."""
    objects = dict(simulation._store.objects)
    return lambda: setattr(simulation._store, "objects", dict(objects))


def run_command(simulation, module, *arguments):
    source_state = simulation.source, SourceState(simulation.source, "fidsync")
    with (
        mock.patch.multiple(
            module,
            load_config=lambda _: simulation._config,
            open_source_state=lambda _: contextlib.nullcontext(source_state),
        ),
        mock.patch.object(deregister, "apply_controls"),
    ):
        module.run_command(None, *arguments)


def accept_rollback(simulation):
    run_command(simulation, resync, "0x200000007:0x1:0x0", True)


@pytest.mark.parametrize("stays_partial", [False, True])
def test_rollback_of_a_backfill_is_refused_until_it_is_accepted(simulation, stays_partial):
    if stays_partial:
        write_blocks(simulation, "unreadable", data_seed=1)
        fid = simulation.client.model.inodes[get_path("unreadable")].fid
        simulation.source.failing_method, simulation.source.unreadable_fids = "read_data", {fid}
    open_job(simulation, "large")
    roll_back = save_repository(simulation)
    simulation.finish_jobs()
    coordinator = simulation._coordinator
    with (  # The coordinator stops as soon as it has answered `sync`.
        mock.patch.object(coordinator.sync_requests, "send_replies", side_effect=SystemExit),
        pytest.raises(SystemExit),
    ):
        coordinator.continue_work()
    roll_back()
    with pytest.raises(RepositoryMismatchError, match="rolled back: it lacks"):
        coordinator.run_cycle()
    accept_rollback(simulation)
    simulation.source.unreadable_fids = set()
    coordinator.run_cycle()
    simulation.finish_jobs()
    assert simulation.open_repository().read_manifest().last_point.is_complete


def test_rollback_of_a_backfill_during_a_cut_is_refused(simulation):
    open_job(simulation, "large")
    roll_back = save_repository(simulation)
    simulation.finish_jobs()
    simulation.after_barrier = roll_back
    with pytest.raises(RepositoryMismatchError, match="rolled back"):
        simulation._coordinator.run_cycle()


def test_deregister_allows_another_repository_but_no_rollback(simulation):
    def publish_point():
        write_blocks(simulation, "file", data_seed=1, block_count=1)
        simulation._coordinator.run_cycle()
        return simulation.open_repository().read_manifest().last_point_id

    roll_back = save_repository(simulation)
    lost_point_id = publish_point()
    run_command(simulation, deregister, True)
    Repository(other_store := MemoryStore()).chain.initialize()
    simulation._store.objects = other_store.objects
    assert publish_point() == 1

    run_command(simulation, deregister, True)
    roll_back()
    with pytest.raises(RepositoryMismatchError, match="rolled back"):
        publish_point()
    accept_rollback(simulation)
    assert publish_point() == lost_point_id + 1


def test_copy_from_before_a_promotion_is_refused_until_that_is_accepted(simulation):
    roll_back = save_repository(simulation)
    simulation.open_repository().chain.commit(lambda manifest: replace(manifest, promoted=True))
    with pytest.raises(PromotedError):
        simulation._coordinator.run_cycle()
    roll_back()
    with pytest.raises(RepositoryMismatchError, match="it lacks the last promotion"):
        simulation._coordinator.run_cycle()
    accept_rollback(simulation)
    for _ in range(2):
        simulation._coordinator.run_cycle()
    assert not SourceState(simulation.source, "fidsync").read_publication().is_promoted


def test_acceptance_on_an_idle_source_covers_no_later_rollback(simulation):
    roll_back_far = save_repository(simulation)
    open_job(simulation, "large")
    simulation.finish_jobs()
    for _ in range(4):
        simulation.finish_replication()
    accept_rollback(simulation)
    simulation.finish_replication()
    roll_back_far()
    with pytest.raises(RepositoryMismatchError, match="rolled back"):
        simulation._coordinator.run_cycle()
