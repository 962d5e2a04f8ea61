from types import SimpleNamespace

import polars as pl
from hypothesis import given, settings
from hypothesis import strategies as st

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.repository.format.packs import CHUNK_BYTES
from fidsync.sender.tasks.messages import Span
from fidsync.sender.tasks.spans import count_data_bytes, list_spans, partition_spans

FILE_SCHEMA = {
    "fid": pl.UInt64,
    "size": pl.Int64,
    "size_base": pl.Int64,
    "data_version_base": pl.UInt64,
}

offsets = st.builds(
    lambda index, delta: max(index * CHUNK_BYTES + delta, 0), st.integers(0, 8), st.integers(-1, 1)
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
    rows = [(fid, size, base_size, 1) for fid, (size, base_size, _, _) in enumerate(files)]
    return list_spans(snapshot, pl.DataFrame(rows, FILE_SCHEMA, orient="row"))


def list_chunk_indexes(byte_ranges, size):
    return {
        index
        for offset, length in byte_ranges
        if (end := min(offset + length, size)) > offset
        for index in range(offset // CHUNK_BYTES, (end - 1) // CHUNK_BYTES + 1)
    }


@settings(max_examples=150)
@given(st.lists(st.tuples(offsets, offsets, ranges, ranges), min_size=1, max_size=3), st.booleans())
def test_spans_cover_exactly_the_changed_chunks(files, is_tracked):
    groups = partition_spans(compute_spans(files, is_tracked), 2 * CHUNK_BYTES)
    spans = [span for group in groups for span in group]
    for fid, (size, base_size, extents, changes) in enumerate(files):
        changed_ranges = [*(changes if is_tracked else [(0, size)]), (size, base_size - size)]
        changed = list_chunk_indexes(changed_ranges, 2**63)
        allocated = list_chunk_indexes(extents, size)
        expected = [(index, True) for index in changed & allocated]
        old_indexes = list_chunk_indexes([(0, base_size)], base_size)
        expected += [(index, False) for index in (changed - allocated) & old_indexes]
        actual = [
            (offset / CHUNK_BYTES, span.has_data)
            for span in spans
            if span.fid == fid
            for offset in range(span.offset, span.offset + span.length, CHUNK_BYTES)
        ]
        assert sorted(actual) == sorted(expected)


def test_largest_file_does_not_overflow():
    size = 2**63 - 1
    spans = compute_spans([(size, size, [(size - 1, 1)], [(0, size)])])
    last_offset = 2**63 - CHUNK_BYTES
    assert spans == [
        Span(0, 0, last_offset, has_data=False, has_base=True),
        Span(0, last_offset, CHUNK_BYTES - 1, has_data=True, has_base=True),
    ]


def test_one_file_is_divided_among_tasks():
    groups = partition_spans([Span(1, 0, 10 * CHUNK_BYTES + 1, True, False)], 4 * CHUNK_BYTES)
    expected = [4 * CHUNK_BYTES, 4 * CHUNK_BYTES, 2 * CHUNK_BYTES + 1]
    assert [count_data_bytes(group) for group in groups] == expected


def test_large_hole_is_divided_into_bounded_number_of_tasks():
    def count_tasks(length):
        return len(list(partition_spans([Span(1, 0, length, False, True)], CHUNK_BYTES)))

    assert [count_tasks(length) for length in (1 << 30, 1 << 40, 1 << 62)] == [1, 8, 1024]
