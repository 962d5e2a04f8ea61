"""A catch-up that is interrupted at each of its steps is published once, and whole."""

import contextlib
import functools

import pytest

from fidsync.protocol.receiver import Publish
from tests.faults.simulation import catch_up_scenarios as catch_up
from tests.faults.simulation import scenarios
from tests.faults.simulation.client import WORKLOADS
from tests.faults.simulation.run import create_simulation, run_simulation
from tests.faults.simulation.steps import FLAG_FAULTS
from tests.faults.wrapping import patch_function

PART_COUNT = 8
OPTIONS = scenarios.OPTIONS | {"pack_bytes": 1 << 20, "window_budget_seconds": 60}


@contextlib.contextmanager
def create_backlog():
    simulation_class = catch_up.SavingSimulation
    with (
        create_simulation(1, catch_up.THRESHOLDS, simulation_class, **OPTIONS) as simulation,
        catch_up.save_results(simulation._executor),
    ):
        catch_up.create_backlog(simulation)
        simulation._executor.executed_tasks.clear()
        simulation._executor.last_request = None
        yield simulation


@functools.cache
def run_without_interruption():
    """Return the number of steps until the publication, and the tasks by type."""
    with create_backlog() as simulation:
        step_count = 0
        while not isinstance(simulation._executor.last_request, Publish):
            simulation.run_coordinator(1)
            step_count += 1
        return step_count, simulation._executor.executed_tasks


def interrupt_catch_up(step_count, loses_snapshot=False):
    """Return the violations, and the number of tasks that both coordinators have executed."""
    with create_backlog() as simulation:
        point_id = simulation._repository.read_manifest().last_point_id
        simulation.run_coordinator(step_count)
        simulation.replace_coordinator(is_killed=True)
        manifest = simulation._repository.read_manifest()
        assert manifest.last_point_id == point_id
        if loses_snapshot:
            simulation.source.destroy_snapshot(manifest.plan.cut.snapshot_name)
            catch_up.execute_operations(simulation, "rename d/third a/fourth")
        assert simulation.run_cycle().newest_point.point_id == point_id + 1
        return simulation.find_violations(), simulation._executor.executed_tasks.total()


def test_catch_up_has_several_tasks_in_each_step():
    _, tasks = run_without_interruption()
    assert all(tasks[f"{step}Task"] > 1 for step in ("Scan", "Merge", "Inode", "Resolve", "Reduce"))


@pytest.mark.parametrize("part_index", range(PART_COUNT))
def test_successor_continues_after_the_finished_tasks(part_index):
    step_count, tasks = run_without_interruption()
    for index in range(1 + part_index, step_count + 1, PART_COUNT):
        violations, task_count = interrupt_catch_up(index)
        assert not violations, index
        assert task_count <= tasks.total() + 1, index  # The last result may not have been saved.


def test_loss_of_the_snapshot_discards_the_finished_tasks():
    step_count, tasks = run_without_interruption()
    violations, task_count = interrupt_catch_up(step_count - 1, loses_snapshot=True)
    assert not violations
    assert task_count > 1.5 * tasks.total()


@pytest.mark.parametrize(
    "plant_bug",
    [
        catch_up.finish_a_range_early,
        catch_up.finish_a_step_early,
        catch_up.save_a_result_without_its_runs,
    ],
)
def test_checker_detects_a_range_that_is_finished_early(plant_bug):
    step_count, _ = run_without_interruption()
    with contextlib.ExitStack() as stack:

        def create_backlog(original, simulation):
            original(simulation)
            stack.enter_context(plant_bug())

        with patch_function(catch_up, "create_backlog", create_backlog):
            violations, _ = interrupt_catch_up(step_count - 1)
    assert "consistency" in violations


@pytest.mark.parametrize("seed", [1, 2])
def test_random_faults_of_catch_ups_keep_the_promises(seed):
    violations, _ = run_simulation(
        seed,
        80,
        thresholds=catch_up.THRESHOLDS,
        fault_names=["replace_coordinator", "toggle_storage_server"],
        added_fault_names=list(FLAG_FAULTS),
        actions=WORKLOADS[3],
        walk_inodes_per_window=1000,
        backlog_cap_records=4,
    )
    assert not violations
