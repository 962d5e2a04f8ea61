from types import SimpleNamespace

import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap, BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.ranges import MAX_FILE_BYTES
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sender.tasks.spans import count_data_bytes, list_spans
from fidsync.sender.window.pending import SpanQueue

FILE_SCHEMA = {
    "fid": pl.UInt64,
    "size": pl.Int64,
    "size_base": pl.Int64,
    "data_version_base": pl.UInt64,
    "layout_id_base": pl.UInt64,
}
TASK = SimpleNamespace(
    window=SimpleNamespace(point_id=1),
    damaged_fids=BitMap64(),
    unverified_fids=BitMap64(),
    unverified_range=(0, MAX_FILE_BYTES),
)

offsets = st.builds(
    lambda index, delta: max(index * BLOCK_BYTES + delta, 0), st.integers(0, 8), st.integers(-2, 2)
)
ranges = st.lists(st.tuples(offsets, offsets), max_size=3)


def compute_spans(files, is_tracked=True):
    """Each of `files` is a size, a base size, extents and changed ranges."""

    def create_ranges(field_index):
        rows = [(fid, *r) for fid, file in enumerate(files) for r in file[field_index]]
        return pl.DataFrame(rows, RANGE_SCHEMA, orient="row")

    snapshot = SimpleNamespace(
        list_extents=lambda _: create_ranges(2),
        list_changed_ranges=lambda _: create_ranges(3) if is_tracked else None,
    )
    rows = [(fid, size, base_size, 1, None) for fid, (size, base_size, _, _) in enumerate(files)]
    frame = pl.DataFrame(rows, FILE_SCHEMA, orient="row")
    return list_spans(snapshot, TASK, frame, BitMap64())


def partition_spans(spans, task_bytes, priority_fids=()):
    queue, groups = SpanQueue(), []
    queue.add_spans(spans, BitMap64(priority_fids))
    while queue.cost_bytes:
        groups.append(queue.take_spans(task_bytes))
    return groups


def collect_offsets(byte_ranges):
    return BitMap().union(*(BitMap(range(start, start + length)) for start, length in byte_ranges))


@settings(max_examples=150)
@given(st.lists(st.tuples(offsets, offsets, ranges, ranges), min_size=1, max_size=3), st.booleans())
def test_spans_cover_exactly_the_changed_bytes(files, is_tracked):
    groups = partition_spans(compute_spans(files, is_tracked), 2 * BLOCK_BYTES)
    spans = [(index, *row[:4]) for index, group in enumerate(groups) for row in group.rows()]
    for fid, (size, base_size, extents, changes) in enumerate(files):
        changed = collect_offsets([*(changes if is_tracked else [(0, size)])])
        changed |= collect_offsets([(size, base_size - size)])
        allocated = collect_offsets(extents) & BitMap(range(size))
        expected = {
            True: changed & allocated,
            False: (changed - allocated) & BitMap(range(base_size)),
        }
        for has_data, expected_offsets in expected.items():
            actual = [span[2:4] for span in spans if (span[1], span[4]) == (fid, has_data)]
            assert collect_offsets(actual) == expected_offsets
            assert sum(length for _, length in actual) == len(expected_offsets)
    task_indexes = {}
    for index, fid, offset, length, _ in spans:
        for block in range(offset // BLOCK_BYTES, (offset + length - 1) // BLOCK_BYTES + 1):
            assert task_indexes.setdefault((fid, block), index) == index


def test_largest_file_does_not_overflow():
    size = MAX_FILE_BYTES
    spans = compute_spans([(size, size, [(size - 1, 1)], [(0, size)])])
    assert spans["offset", "length", "has_data"].rows() == [
        (0, size - 1, False),
        (size - 1, 1, True),
    ]
    assert sum(group["length"].sum() for group in partition_spans(spans, 128 << 20)) == size


def test_priority_files_come_first_and_then_the_smallest_changes():
    files = [(size * BLOCK_BYTES, 0, [(0, size * BLOCK_BYTES)], []) for size in (3, 1, 2, 4)]
    groups = partition_spans(compute_spans(files, False), BLOCK_BYTES, priority_fids=[3])
    assert [group["fid"].item() for group in groups] == [3, 3, 3, 3, 1, 2, 2, 0, 0, 0]
    assert set(map(count_data_bytes, groups)) == {BLOCK_BYTES}


def test_large_hole_is_divided_into_bounded_number_of_tasks():
    def count_tasks(length):
        return len(partition_spans(compute_spans([(0, length, [], [])]), 128 << 20))

    assert [count_tasks(length) for length in (1 << 30, 1 << 44, 1 << 62)] == [1, 8, 64]
    assert count_tasks(MAX_FILE_BYTES) == 1  # The tail of a file whose old size is unknown.


@pytest.mark.parametrize("task_bytes", [1 << 20, 128 << 20])
def test_truncated_sparse_file_needs_few_tasks_of_any_size(task_bytes):
    queue, task_count = SpanQueue(), 0
    queue.add_spans(compute_spans([(100_000, 100 << 40, [], [])]))
    while queue.cost_bytes:
        queue.take_spans(task_bytes)
        assert (task_count := task_count + 1) < 100
