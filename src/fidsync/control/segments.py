"""Reads change logs in bounded segments."""

from collections.abc import Iterator

import polars as pl

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.indexes import IndexRange
from fidsync.errors import CorruptDataError
from fidsync.source.interface import Consumer, LogState, Shard
from fidsync.source_errors import ConsumerMissingError

SEGMENT_RECORD_COUNT = 200_000  # About 25 MB, and at most 140 MB with the longest names.


def split_range(index_range: IndexRange, segment_count: int = 1) -> Iterator[IndexRange]:
    """Yield aligned ranges of up to `segment_count` segments."""
    start, size = index_range.start, SEGMENT_RECORD_COUNT * segment_count
    while start < index_range.end:
        end = min(index_range.end, (start // size + 1) * size)
        yield IndexRange(start, end)
        start = end


def read_segment(shard: Shard, consumer: str, index_range: IndexRange) -> tuple[pl.DataFrame, int]:
    """Return the records that are certainly not purged, and the index that precedes them."""
    records = decode_records(shard.read_records(index_range.start, index_range.end))
    indexes = records["index"]
    is_in_range = indexes.is_between(index_range.start + 1, index_range.end)
    if not (is_in_range.all() and (indexes[1:] > indexes[:-1]).all()):
        raise CorruptDataError(f"record indexes are not ascending within {index_range}")
    if len(records) == index_range.end - index_range.start:
        return records, index_range.start
    # A failed transaction also leaves a gap. Only the position after the read distinguishes
    # that from a purge.
    position = require_consumer(shard.get_log_state(consumer), consumer).position
    start_index = min(max(position, index_range.start), index_range.end)
    return records.filter(indexes > start_index), start_index


def require_consumer(log: LogState, name: str) -> Consumer:
    if log.consumer is None:
        raise ConsumerMissingError(f"change log consumer {name!r} was deregistered")
    return log.consumer
