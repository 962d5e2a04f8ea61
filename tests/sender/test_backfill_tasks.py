"""The size of the tasks of a backfill job, which bounds that of its packs."""

from types import SimpleNamespace

from fidsync.changelog.ranges import split_ranges
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sender.backfill import job as backfill
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, write_blocks
from tests.faults.wrapping import patch_function


def test_tasks_of_a_job_follow_the_pack_size_of_the_workers():
    """A coordinator with workers sends no packs, so its own `pack_bytes` stays at the minimum."""

    def create_job(original, job, executor, *arguments):
        methods = ["call", "put_object", "read_clock", "run_tasks", "submit"]
        coordinator = SimpleNamespace(**{name: getattr(executor, name) for name in methods})
        coordinator.pack_bytes, executor.pack_bytes = BLOCK_BYTES, 4 * BLOCK_BYTES
        original(job, coordinator, *arguments)

    def create_task(original, window, spans, *arguments):
        block_counts.append(len(split_ranges(spans.filter("has_data"), BLOCK_BYTES)))
        return original(window, spans, *arguments)

    block_counts, thresholds = [], {"fidsync.sender.window.budget._MAX_CATCH_UP_SECONDS": 0}
    with (
        create_simulation(1, thresholds=thresholds, **OPTIONS) as simulation,
        patch_function(backfill, "create_chunk_task", create_task),
    ):
        simulation.finish_replication()
        for index in range(5):
            write_blocks(simulation, index, data_seed=index, block_count=20)
        with patch_function(backfill.BackfillJob, "__init__", create_job):
            simulation.finish_replication()
        assert not simulation.find_violations()
    assert max(block_counts) >= 4
