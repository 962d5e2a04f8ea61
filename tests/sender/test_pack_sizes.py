"""The sizes of packs, and of the tasks of a backfill job."""

import math
from types import SimpleNamespace

import polars as pl
import pytest

from fidsync.changelog.ranges import split_ranges
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sender.backfill import job as backfill
from fidsync.sender.tasks.context import TaskContext
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, write_blocks
from tests.faults.wrapping import patch_function


@pytest.mark.parametrize(
    ("deadline", "expected_counts"), [(3, [2] * 8), (11, [8, 8]), (math.inf, [8, 8])]
)
def test_only_a_distant_deadline_permits_bulk_packs(deadline, expected_counts):
    backup = SimpleNamespace(
        pack_bytes=2 * BLOCK_BYTES, bulk_pack_bytes=8 * BLOCK_BYTES, read_clock=lambda: 0
    )
    chunks = pl.DataFrame({"fid": range(16), "offset": 0, "length": BLOCK_BYTES})
    batches = TaskContext.split_batches(SimpleNamespace(backup=backup), chunks, deadline)
    assert list(map(len, batches)) == expected_counts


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
