"""The order of a window's tasks, and when a backfill job follows, in the simulation."""

import contextlib
import itertools
from unittest import mock

import polars as pl
import pytest

from fidsync.changelog.ranges import MAX_FILE_BYTES
from fidsync.config import ReplicationConfig
from fidsync.protocol.receiver import OpenBackfill, ReplaceChunks
from fidsync.protocol.tasks import ChunkTask, InodeResult, InodeTask
from fidsync.sender.tasks.spans import SPAN_SCHEMA
from fidsync.sender.window.budget import Budget, DataRate
from fidsync.sender.window.pending import SpanQueue
from fidsync.sender.window.stream import SpanStream
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, write_blocks
from tests.faults.simulation.scheduler import LocalExecutor
from tests.faults.wrapping import patch_function

SMALL_TASKS = {
    "fidsync.sender.window.steps._INODES_PER_TASK": (1, 1),
    "fidsync.sender.window.stream._MIN_TASK_BYTES": 1,
    "fidsync.sender.window.stream._MAX_TASK_BYTES": 1,
}


@pytest.fixture
def simulation(request):
    options = OPTIONS | {"thresholds": SMALL_TASKS, "slot_count": 3} | getattr(request, "param", {})
    with create_simulation(1, **options) as simulation:
        simulation.finish_replication()
        yield simulation


@contextlib.contextmanager
def record_request_types(method_name):
    def record_request(original, executor, request):
        request_types.append(type(request))
        return original(executor, request)

    request_types = []
    with patch_function(LocalExecutor, method_name, record_request):
        yield request_types


def get_fid(simulation, name):
    return simulation.client.model.inodes[get_path(name)].fid


def write_files(simulation, block_count, file_count=8):
    for index in range(file_count):
        write_blocks(simulation, index, data_seed=index, block_count=block_count)


def test_chunk_tasks_beside_inode_tasks_use_no_budget(simulation):
    """The budget is less than the time of one pack."""
    write_files(simulation, block_count=1, file_count=16)
    with record_request_types("_execute_task") as task_types:
        simulation.run_cycle()
    last_index = max(index for index, item in enumerate(task_types) if item is InodeTask)
    assert task_types[:last_index].count(ChunkTask) > 1


# With a smaller budget, the random order of the last tasks decides whether the point is complete.
@pytest.mark.parametrize("simulation", [{"window_budget_seconds": 10}], indirect=True)
def test_chunk_task_starts_before_the_last_inode_task_ends(simulation):
    write_files(simulation, block_count=1, file_count=16)
    with record_request_types("_execute_task") as task_types:
        assert simulation.run_cycle().last_point.is_complete
    assert InodeTask in task_types[task_types.index(ChunkTask) :]
    assert not simulation.find_violations()


@pytest.mark.parametrize("simulation", [{"sender_count": 4}], indirect=True)
def test_chunk_tasks_leave_slots_for_inode_tasks_if_most_senders_are_down(simulation):
    """The budget does not run before the last inode task has ended."""
    write_files(simulation, block_count=6)
    with record_request_types("_execute_task") as task_types:
        assert not simulation.run_cycle().last_point.is_complete
    assert task_types.count(ChunkTask) < 24  # Half of the blocks.


@pytest.mark.parametrize("simulation", [{"window_budget_seconds": 2}], indirect=True)
@pytest.mark.parametrize("has_priority", [False, True])
def test_small_or_priority_pending_file_precedes_a_large_new_one(simulation, has_priority):
    if has_priority:
        simulation.change_path_rules({"priority": [get_path("pending")]})
    write_blocks(simulation, "pending", data_seed=1, block_count=1)
    simulation.source.unreadable_fids = {fid := get_fid(simulation, "pending")}
    assert fid in simulation.run_cycle().pending.files.fids
    simulation.source.unreadable_fids = set()
    write_blocks(simulation, "large", data_seed=2, block_count=24)
    assert list(simulation.run_cycle().pending.files.fids) == [get_fid(simulation, "large")]


def test_deferred_small_files_are_replaced_without_a_lookup(simulation):
    names, execute_operation = "abcd", simulation.client.execute_operation
    for name in names:
        write_blocks(simulation, name, data_seed=1)
    simulation.finish_replication()
    for name in names:
        execute_operation("truncate", get_path(name), length=0)
        execute_operation("write", get_path(name), length=1000, value=2)
    simulation.source.unreadable_fids = {get_fid(simulation, name) for name in names}
    assert len(simulation.run_cycle().pending.files.fids) == len(names)
    simulation.source.unreadable_fids = set()
    with record_request_types("call") as request_types:
        simulation.finish_replication()
    assert ReplaceChunks not in request_types
    assert not simulation.find_violations()


def test_task_boundary_keeps_a_small_file_with_its_final_hole():
    """The next task would otherwise look up the file's extents to clear the rest of the hole."""
    ranges = [(0, 1000, True), (1000, MAX_FILE_BYTES - 1000, False)]
    rows = [(fid, *span, False, 1000, MAX_FILE_BYTES, 1) for fid in (1, 2) for span in ranges]
    queue = SpanQueue()
    queue.add_spans(pl.DataFrame(rows, SPAN_SCHEMA, orient="row"))
    assert queue.take_spans(1).rows() == rows[:2]


@pytest.mark.parametrize(("block_count", "job_count"), [(6, 0), (30, 0), (60, 1)])
def test_late_window_after_an_outage_needs_a_job_only_if_it_cannot_complete(
    simulation, block_count, job_count
):
    simulation.run_cycle()
    write_blocks(simulation, "file", data_seed=1, block_count=block_count)
    simulation.after_barrier = lambda: simulation.clock.advance_time(15)
    with record_request_types("call") as request_types:
        assert not simulation.run_cycle().last_point.is_complete
        assert OpenBackfill not in request_types
        assert simulation.run_cycle().last_point.is_complete == (job_count == 0)
    assert request_types.count(OpenBackfill) == job_count


@pytest.mark.parametrize(
    ("previous_rate", "now", "copied_bytes", "expected_deadline"),
    [(0, 2, 0, 3), (1, 2, 0, 3), (100, 2, 0, 5), (100, 4, 10, 3), (0, 4, 50, 15)],
)
def test_previous_rate_extends_a_task_only_by_the_budget(
    previous_rate, now, copied_bytes, expected_deadline
):
    """Without it, all tasks would stop at the end of the budget, and be started again."""
    budget = Budget(
        ReplicationConfig(), 1, False, elapsed_seconds=15, data_rate=DataRate(previous_rate)
    )
    stream = SpanStream(mock.MagicMock(), budget)
    stream._start_time, stream._deadline = 0, budget.data_seconds
    stream._added_bytes, stream._copied_bytes = 100, copied_bytes
    assert stream._extend_deadline(now) == expected_deadline


def test_burst_after_a_fast_window_keeps_the_budget(simulation):
    simulation.finish_replication()
    write_blocks(simulation, "burst", data_seed=1, block_count=60)
    simulation.clock.advance_time(15)
    simulation._coordinator._data_rate.bytes_per_second = 1e9
    start_seconds = simulation.clock.read_seconds()
    assert not simulation.run_cycle().last_point.is_complete
    assert simulation.clock.read_seconds() - start_seconds < 5


@pytest.mark.parametrize("simulation", [{"window_budget_seconds": 3}], indirect=True)
@pytest.mark.parametrize(
    ("stalled_indexes", "is_complete"), [({15}, True), ({2}, False), ({12, 14}, False)]
)
def test_stall_renews_the_budget_once_for_a_short_rest(simulation, stalled_indexes, is_complete):
    def execute_task(original, executor, task):
        if isinstance(task, ChunkTask) and next(indexes) in stalled_indexes:
            simulation.clock.advance_time(20)
        return original(executor, task)

    indexes, simulation._executor.seconds_per_pack = itertools.count(), 0.01
    write_blocks(simulation, "previous", data_seed=1, block_count=20)
    simulation.run_cycle()
    write_blocks(simulation, "file", data_seed=2, block_count=20)
    with patch_function(LocalExecutor, "_execute_task", execute_task):
        assert simulation.run_cycle().last_point.is_complete == is_complete
    simulation.finish_replication()
    assert not simulation.find_violations()


def test_short_queue_beside_inode_tasks_keeps_the_extension():
    """A renewal would start the budget before the metadata ends, and end the extension."""
    steps = mock.MagicMock(**{"executor.read_clock.return_value": 2, "plan.task_slot_count": 1})
    budget = Budget(ReplicationConfig(), 1, False, elapsed_seconds=15, data_rate=DataRate(1e9))
    stream = SpanStream(steps, budget)
    stream._start_time, stream._added_bytes, stream._copied_bytes = 0, 10**8, 10**8
    spans = pl.DataFrame([(1, 0, 1000, True, False, 1000, 1000, 1)], SPAN_SCHEMA, orient="row")
    stream.add_spans(spans, InodeResult())
    assert stream._take_task() is None
    stream._deadline = 2 + budget.data_seconds  # The last inode task has ended.
    assert stream._extend_deadline(2) == 2 + budget.elapsed_seconds
