"""Bounds the store requests that an ordinary window waits for in sequence."""

import pytest

from fidsync.repository.format.tables import CHUNKS
from fidsync.sender.window.executor import TASKS_PER_SERVER
from tests.faults.model import STRIPE_BYTES
from tests.faults.simulation.rounds import CountedSimulation, RoundCounter
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path
from tests.faults.simulation.steps import UNTIL_END
from tests.faults.wrapping import patch_function

WINDOW_COUNT = 12


def write_file(client, name, length, data_seed, offset=0):
    path = get_path(name)
    client.execute_operation("open" if path in client.model.inodes else "create", path)
    client.execute_operation("write", offset=offset, length=length, value=data_seed)
    client.execute_operation("close")


def change_files(client, index):
    """Create, append to, overwrite, replace, rename and delete small and large files."""
    for number in range(8):
        write_file(client, f"small-{index}-{number}", 3000, index)
    write_file(client, f"large-{index}", 3 * STRIPE_BYTES, index)
    write_file(client, "log", 50_000, index, offset=50_000 * index)
    write_file(client, "new-checkpoint", 2 * STRIPE_BYTES, index // 2)
    client.execute_operation("rename", get_path("new-checkpoint"), get_path("checkpoint"))
    if index:
        write_file(client, f"large-{index // 2}", 100_000, 100 + index, offset=STRIPE_BYTES - 500)
        write_file(client, f"small-{index // 2}-0", 1000, 100 + index)
        client.execute_operation("unlink", get_path(f"small-{index - 1}-1"))
        client.execute_operation("rename", get_path(f"small-{index - 1}-2"), get_path(index, 1))


@pytest.mark.parametrize(("window_seconds", "max_round_count"), [(0, 7), (3, 8)])
def test_ordinary_window_waits_for_few_store_requests(window_seconds, max_round_count):
    """The rounds are the inodes' run, a stored range to compare, a pack beyond a task's concurrent
    uploads, the chunks' run, the listing with all checks, the manifest and its copy.

    A long window reads the newest manifest again. A full page costs one more round.
    """
    counter, to_publication, to_next_cut = RoundCounter(), [], []

    def take_cut(original, *arguments):
        starts.append(len(counter.rounds))
        return original(*arguments)

    def commit_window(original, request):
        simulation.clock.advance_time(window_seconds)
        state = original(request)
        to_publication.append(counter.rounds[starts[-1] :])
        return state

    def run_cycle(original):
        start = len(counter.rounds)  # Requests before the cut would delay it too.
        original()
        to_next_cut.append(counter.rounds[start:])

    starts, options = [], OPTIONS | {"pack_bytes": 1 << 20, "window_budget_seconds": 30}
    options |= {"simulation_class": CountedSimulation, "counter": counter}
    with counter.replace_threads(), create_simulation(1, **options) as simulation:
        simulation.finish_replication()
        simulation._executor.seconds_per_pack = 0.01
        simulation._executor.slot_count = 2 * TASKS_PER_SERVER
        coordinator = simulation._coordinator
        for index in range(WINDOW_COUNT):
            change_files(simulation.client, index)
            with (
                patch_function(coordinator.controller, "take_cut", take_cut),
                patch_function(coordinator, "_commit_window", commit_window),
                patch_function(coordinator, "run_cycle", run_cycle),
            ):
                manifest = simulation.run_cycle()
            assert manifest.last_point.is_complete
            if index % 4 == 2:
                simulation.run_maintenance(UNTIL_END)
        runs = simulation.open_repository().catalog.list_runs(manifest)
        assert len({run.level for run in runs if run.table == CHUNKS.name}) > 1
        assert not simulation.find_violations()
    assert len(to_publication) == WINDOW_COUNT and to_next_cut == to_publication
    for rounds in to_publication:
        has_page = any(name.endswith((".points.json", ".runs.json")) for name in rounds)
        assert len(rounds) <= max_round_count + has_page, rounds
        assert rounds[-2:] == ("create manifests/*.json", "create copies/manifests/*.json")
