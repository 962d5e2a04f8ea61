"""The simulation on a few files whose small writes overlap, so that compactions merge patches."""

import contextlib

import pytest

from fidsync.repository.maintenance.versions import VersionFilter
from tests.faults.model import STRIPE_BYTES
from tests.faults.simulation import scenarios
from tests.faults.simulation.run import choose_small_tasks, create_simulation, run_simulation
from tests.faults.simulation.steps import SHARED_DIRECTORIES, UNTIL_END, Simulation
from tests.faults.wrapping import patch_function

THRESHOLDS = {
    "fidsync.repository.format.history.MIN_OMITTED_ROWS_PER_FID": 2,
    "fidsync.repository.format.runs.MIN_LOOKUP_BLOCK_RUN_ROWS": 1,
    "fidsync.repository.format.runs.ROW_GROUP_ROWS": 16,
}


class OverwriteSimulation(Simulation):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, keep_all_seconds=0, **options)
        self.source.reports_changed_ranges = True
        self._weights |= {"run_coordinator": 20, "run_job": 10, "run_maintenance": 10}

    def run_coordinator(self, step_count=None):
        super().run_coordinator(step_count or self._random.choice([None, UNTIL_END]))

    def _perform_action(self):
        for _ in range(3):
            self._change_file()

    def _change_file(self):
        client, generator = self.client, self.client.random
        index = generator.randrange(4)
        path = scenarios.get_path(index, index % len(SHARED_DIRECTORIES))
        if path not in client.model.inodes:
            client.create_file(path)
        if path not in client.model.inodes:
            return
        size, action = len(client.model.inodes[path].data), generator.random()
        # A small file would be sent whole, without patches.
        offset = STRIPE_BYTES - [600, 5000][index % 2] + 100 * generator.randrange(12)
        if action < 0.02:
            client.execute_operation("unlink", path)
        elif action < 0.15 and offset != size:
            client.execute_operation("truncate", path, length=offset)
        else:
            client.execute_operation(
                "write",
                path,
                offset=size if action < 0.3 else 0 if action < 0.4 else offset,
                length=generator.choice([4, 100, 300, 1000]),
                value=generator.randrange(4),
            )


def simulate_overwrites(seed, step_count):
    options = choose_small_tasks(seed) | {"window_budget_seconds": [0.1, 5][seed % 2]}
    options["thresholds"] |= THRESHOLDS
    violations, _ = run_simulation(
        seed, step_count, simulation_class=OverwriteSimulation, **options
    )
    return violations


def drop_holes():
    def drop_tombstones(original, *arguments):
        rows = original(*arguments)
        return rows.remove(deleted=True, is_patch=True) if "is_patch" in rows else rows

    return patch_function(VersionFilter, "drop_tombstones", drop_tombstones)


def test_overwrites_keep_the_promises():
    assert not simulate_overwrites(2, step_count=40)


@pytest.mark.parametrize("has_bug", [False, True])
def test_checker_detects_a_dropped_hole(has_bug):
    with (
        drop_holes() if has_bug else contextlib.nullcontext(),
        create_simulation(1, **scenarios.OPTIONS) as simulation,
    ):
        simulation.source.reports_changed_ranges = True
        scenarios.write_blocks(simulation, "file", data_seed=0)
        simulation.finish_replication()
        path, length = scenarios.get_path("file"), STRIPE_BYTES + 100_100
        simulation.client.execute_operation("truncate", path, length=length)
        simulation.finish_replication()
        simulation.run_maintenance(UNTIL_END)
        assert list(simulation.find_violations()) == ["consistency"] * has_bug
