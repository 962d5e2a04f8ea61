import polars as pl
from hypothesis import given
from hypothesis import strategies as st

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.ranges import (
    MAX_FILE_BYTES,
    align_ranges,
    clip_ranges,
    merge_ranges,
    split_ranges,
    subtract_ranges,
)


def create_ranges(rows):
    return pl.DataFrame(rows, RANGE_SCHEMA, orient="row")


def list_bytes(ranges):
    rows = ranges[RANGE_SCHEMA.names()].rows()
    return [(fid, i) for fid, offset, length in rows for i in range(offset, offset + length)]


fids = st.sampled_from([1, 2**53, 2**53 + 1])
frames = st.lists(st.tuples(fids, st.integers(0, 20), st.integers(1, 9)), max_size=6).map(
    create_ranges
)


@given(frames, frames)
def test_operations_equal_those_on_sets_of_bytes(left, right):
    left_bytes, right_bytes = set(list_bytes(left)), set(list_bytes(right))
    assert list_bytes(merge_ranges(left)) == sorted(left_bytes)
    assert len(merge_ranges(left)) == sum((fid, i - 1) not in left_bytes for fid, i in left_bytes)
    assert list_bytes(subtract_ranges(left, right)) == sorted(left_bytes - right_bytes)
    clipped = clip_ranges(left, merge_ranges(right))
    assert list_bytes(clipped) == [item for item in list_bytes(left) if item in right_bytes]
    blocks = {(fid, i // 4 * 4 + j) for fid, i in left_bytes for j in range(4)}
    assert list_bytes(align_ranges(left, 4)) == sorted(blocks)
    parts = split_ranges(left, 4)
    assert list_bytes(parts) == list_bytes(left)
    assert all(offset % 4 + length <= 4 for _, offset, length in parts.rows())


def test_largest_offsets_do_not_overflow():
    last_byte = create_ranges([(1, MAX_FILE_BYTES - 1, MAX_FILE_BYTES)])
    assert split_ranges(last_byte, 4).rows() == [(1, MAX_FILE_BYTES - 1, 1)]
    assert align_ranges(last_byte, 4).rows() == [(1, MAX_FILE_BYTES - 3, 3)]
