"""Scripts for cuts beside a publication. The history checker judges each."""

import contextlib
import functools
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from fidsync.control.state import SourceState
from fidsync.errors import UnreachableError
from fidsync.protocol.tasks import ScanTask
from fidsync.sender.coordinator import cuts
from fidsync.sender.coordinator.dispatcher import Dispatcher, Progress
from tests.faults import history
from tests.faults.simulation.leader import LeaderSimulation
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, write_blocks
from tests.faults.simulation.source import MemoryShard
from tests.faults.wrapping import patch_function


@pytest.fixture
def simulation():
    options = OPTIONS | {"window_budget_seconds": 30}
    with create_simulation(1, simulation_class=LeaderSimulation, **options) as simulation:
        simulation.finish_replication()
        write_blocks(simulation, "first", data_seed=1)
        yield simulation


def count_cuts(simulation):
    return len(simulation.history.read_events(history.CutTaken))


def run_overlapped_cycle(simulation, before_cut=lambda: None, after_cut=lambda: None):
    """The publication lasts until the coordinator waits for it. Return the number of cuts."""

    def submit(original, function):
        if getattr(function, "func", None) != simulation._coordinator._commit_window:
            return original(function)
        write_blocks(simulation, "second", data_seed=2)
        before_cut()

        @functools.cache
        def publish_window():
            after_cut()
            return function()

        return SimpleNamespace(done=lambda: False, result=publish_window)

    old_count = count_cuts(simulation)
    with patch_function(simulation._executor, "submit", submit):
        simulation.run_cycle()
    return count_cuts(simulation) - old_count


def assert_promises(simulation):
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_next_window_has_its_cut_and_its_scan(simulation):
    def execute_task(original, task):
        assert not isinstance(task, ScanTask)
        return original(task)

    assert run_overlapped_cycle(simulation) == 2
    assert simulation._coordinator.next_cycle_time == 0
    cut_count, last_name = count_cuts(simulation), list(simulation.source.snapshots)[-1]
    with patch_function(simulation._executor, "_execute_task", execute_task):
        manifest = simulation.run_cycle()
    assert (count_cuts(simulation), manifest.position.cut.snapshot_name) == (cut_count, last_name)
    assert manifest.last_point.is_complete and manifest.last_point.stats.record_count
    assert not simulation.source.snapshots
    assert_promises(simulation)


def test_checker_detects_a_scan_that_starts_too_late(simulation):
    def scan_early(original, steps):
        plan = replace(steps.plan, start_indexes=steps.plan.cut.indexes)
        return original(cuts.WindowSteps(steps.plan_id, plan, steps.executor, steps.base_clock_ns))

    def plant_bug():
        stack.enter_context(patch_function(cuts, "_scan_early", scan_early))

    with contextlib.ExitStack() as stack:
        run_overlapped_cycle(simulation, before_cut=plant_bug)
    simulation.finish_replication()
    assert "consistency" in simulation.find_violations()


@pytest.mark.parametrize("keeps_snapshot", [True, False])
def test_failed_publication_discards_the_cut(simulation, keeps_snapshot):
    """The change is undone after the discarded cut, so the last cut equals the base again."""

    def fail_publication():
        simulation.client.execute_operation("unlink", get_path("second"))
        raise UnreachableError("the link is down")

    assert run_overlapped_cycle(simulation, after_cut=fail_publication) == 2
    first_name, discarded_name = simulation.source.snapshots
    if not keeps_snapshot:
        simulation.source.destroy_snapshot(first_name)
    name = simulation.run_cycle().position.cut.snapshot_name
    assert name != discarded_name and (name == first_name) == keeps_snapshot
    assert_promises(simulation)


def test_lost_publication_discards_the_cut(simulation):
    assert run_overlapped_cycle(simulation) == 2
    discarded_name = list(simulation.source.snapshots)[-1]
    simulation.lose_unconfirmed_manifest()
    assert simulation.run_cycle().position.cut.snapshot_name != discarded_name
    assert_promises(simulation)


def test_slow_publication_discards_the_cut(simulation):
    assert run_overlapped_cycle(simulation, after_cut=lambda: simulation.clock.advance_time(5)) == 2
    assert not simulation.source.snapshots
    assert_promises(simulation)


def test_cut_does_not_answer_a_later_sync(simulation):
    def request_sync():
        write_blocks(simulation, "third", data_seed=3)
        simulation._start_sync()

    assert run_overlapped_cycle(simulation, after_cut=request_sync) == 2
    simulation.run_cycle()
    simulation._poll_sync()
    assert simulation._sync
    simulation.run_cycle()
    simulation._poll_sync()
    assert not simulation._sync
    assert_promises(simulation)


def test_waiting_sync_prevents_the_cut(simulation):
    assert run_overlapped_cycle(simulation, before_cut=simulation._start_sync) == 1


def test_restarted_shard_prevents_the_cut(simulation):
    """The cut would advance the shard's count, by which a later one detects a rollback."""

    def restart_shard():
        simulation.source.shards[0].boot_id += "0"

    assert run_overlapped_cycle(simulation, before_cut=restart_shard) == 1
    assert_promises(simulation)


@pytest.mark.parametrize("fault", ["lose_records", "exceed_cap", "resync"])
@pytest.mark.parametrize("moment", ["before_cut", "after_cut"])
def test_fault_beside_the_cut(simulation, fault, moment):
    def apply_fault():
        if fault == "resync":
            fid = simulation.client.model.inodes[get_path("first")].fid
            SourceState(simulation.source, "fidsync").request_resync(fid)
        else:
            getattr(simulation, fault)()
        write_blocks(simulation, "third", data_seed=3)

    run_overlapped_cycle(simulation, **{moment: apply_fault})
    simulation.run_cycle()
    assert_promises(simulation)


@pytest.mark.parametrize("is_overlapped", [True, False])
def test_resync_does_not_use_a_cut_that_precedes_its_request(simulation, is_overlapped):
    def change_without_record():
        simulation.after_barrier = lambda: None
        with mock.patch.object(MemoryShard, "append_record"):
            simulation.client.execute_operation("chmod", path, value=0o600)
        fid = simulation.client.model.inodes[path].fid
        SourceState(simulation.source, "fidsync").request_resync(fid)

    path = get_path("first")
    simulation.finish_replication()
    simulation.run_cycle()  # The file is no longer checked again.
    if is_overlapped:
        assert run_overlapped_cycle(simulation, after_cut=change_without_record) == 2
    else:
        simulation.after_barrier = change_without_record
    simulation.run_cycle()
    assert_promises(simulation)
    assert not SourceState(simulation.source, "fidsync").read_controls().resync_requests


def test_scan_beside_a_long_window_is_no_repetition_of_its_plan(simulation):
    """The watchdog would cancel the publication, and destroy the snapshot of the window."""

    def create_executor(plan_id, is_resumed):
        Dispatcher(None, simulation._executor, progress, plan_id, is_resumed)
        return simulation._executor

    coordinator, progress = simulation._coordinator, Progress()
    coordinator._create_executor = coordinator._cuts._create_executor = create_executor
    advance_time = functools.partial(simulation.clock.advance_time, 3600)
    assert run_overlapped_cycle(simulation, before_cut=advance_time) == 2
    assert progress.repeated_seconds == 0


def test_failed_release_of_a_snapshot_prevents_the_cut(simulation):
    """It would be the third snapshot, and be discarded in any case."""

    def submit(function):
        with ThreadPoolExecutor(1) as executor:  # The future keeps an error.
            return executor.submit(function)

    assert run_overlapped_cycle(simulation) == 2
    error = UnreachableError("the server is down")
    with (
        mock.patch.object(simulation.source, "destroy_snapshot", side_effect=error),
        mock.patch.object(simulation._executor, "submit", submit),
    ):
        assert run_overlapped_cycle(simulation) == 0
    assert len(simulation.source.snapshots) == 2
    assert_promises(simulation)
