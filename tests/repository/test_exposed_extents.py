"""The loss of a run exposes older extents, which the rebuild must replace."""

from unittest import mock

import polars as pl

from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import HashRanges
from fidsync.receiver.extents import hash_ranges
from fidsync.repository.format.packs import hash_chunks
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance.repack import write_pack


def create_ranges(offsets, lengths):
    return pl.DataFrame({"offset": offsets, "length": lengths}).with_columns(
        fid=pl.lit(1, pl.UInt64)
    )


def test_overlapping_extents_have_no_hash_in_any_range_that_they_span(repository):
    # An outdated extent covers the middle of a current one.
    rows, data = create_ranges([0, 100], [400, 200]), b"n" * 400 + b"o" * 200
    locations, _ = write_pack(repository.store, 1, data, rows)
    rows = CHUNKS.conform_rows(rows.with_columns(*locations, hash_chunks(data, rows["length"])))
    ranges = create_ranges([0, 100, 200, 300], [100] * 4).with_columns(is_damaged=True)
    with mock.patch.object(repository, "open_plan_view") as open_view:
        open_view().read_chunks.return_value = rows
        hashed = decode_frame(hash_ranges(repository, HashRanges(encode_frame(ranges), None)))
    assert hashed["offset"].to_list() == [0, 300]
