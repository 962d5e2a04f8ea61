"""Determines which ranges of large files must be compared, and divides them among tasks."""

import math
from collections.abc import Iterable, Iterator

import polars as pl
from msgspec.structs import replace

from fidsync.changelog.columns import to_bitmap
from fidsync.repository.format.packs import CHUNK_BYTES
from fidsync.sender.tasks.messages import Span
from fidsync.source.interface import Snapshot

_MAX_SPANS_PER_TASK = 10_000
_HOLE_BYTES_PER_TASK = 128 << 30  # A new hole needs a tombstone for each chunk that it replaces.
_MAX_TASKS_PER_HOLE = 1024


def list_spans(snapshot: Snapshot, files: pl.DataFrame) -> list[Span]:
    """Return the possibly changed ranges of `files`, split where data and holes meet.

    `files` has the columns `fid`, `size`, `size_base` and `data_version_base`.
    """
    if files.is_empty():
        return []
    size, base_size = pl.col("size"), pl.col("size_base").fill_null(0)
    is_tracked = pl.col("data_version_base").is_not_null()
    versions = files.filter(is_tracked).select("fid", data_version="data_version_base")
    changed_ranges = snapshot.list_changed_ranges(versions) if len(versions) else None
    untracked_files = files if changed_ranges is None else files.filter(~is_tracked)
    candidates = [
        untracked_files.select("fid", offset=size * 0, length=size),
        files.filter(base_size > size).select("fid", offset=size, length=base_size - size),
        *([] if changed_ranges is None else [changed_ranges]),
    ]
    extents = snapshot.list_extents(to_bitmap(files["fid"]))

    offset = pl.col("chunk_index") * CHUNK_BYTES
    has_data = pl.col("is_extent") & (offset < size)
    # A hole matters only where the backup may have chunks.
    limit = pl.when(has_data).then(size).otherwise(base_size)
    spans = (
        _overlay_ranges(pl.concat(candidates), _clip_extents(extents, files))
        .join(files, on="fid", maintain_order="left")
        .select(
            "fid",
            offset=offset,
            length=pl.min_horizontal(pl.col("end_chunk_index") * CHUNK_BYTES, limit) - offset,
            has_data=has_data,
            has_base=base_size > offset,
        )
    )
    return [Span(*row) for row in spans.filter(pl.col("length") > 0).iter_rows()]


def count_data_bytes(spans: Iterable[Span]) -> int:
    return sum(span.length for span in spans if span.has_data)


def partition_spans(spans: Iterable[Span], task_bytes: int) -> Iterator[list[Span]]:
    """Yield groups with about `task_bytes` of data, splitting spans at chunk boundaries."""
    group: list[Span] = []
    free_share = 1.0
    for span in spans:
        capacity = task_bytes
        if not span.has_data:
            capacity = max(_HOLE_BYTES_PER_TASK, span.length // _MAX_TASKS_PER_HOLE)
        while span.length:
            length = min(span.length, math.ceil(free_share * capacity / CHUNK_BYTES) * CHUNK_BYTES)
            group.append(replace(span, length=length))
            span = replace(span, offset=span.offset + length, length=span.length - length)
            free_share -= length / capacity
            if free_share * capacity < 1 or len(group) == _MAX_SPANS_PER_TASK:
                yield group
                group, free_share = [], 1.0
    if group:
        yield group


def _clip_extents(extents: pl.DataFrame, files: pl.DataFrame) -> pl.DataFrame:
    length = pl.min_horizontal("length", pl.col("size") - pl.col("offset"))
    return extents.join(files, on="fid").select("fid", "offset", length=length)


def _overlay_ranges(candidates: pl.DataFrame, extents: pl.DataFrame) -> pl.DataFrame:
    """Return the disjoint runs of chunks that `candidates` touch, with a column `is_extent`."""
    # A sweep over range boundaries. The depths of one file sum to 0, so one cumulative sum serves
    # all files. Offsets can round up to 2^63, which needs the wider type.
    offset = pl.col("offset").cast(pl.Int128)
    bounds = {
        +1: offset // CHUNK_BYTES,
        -1: (offset + pl.col("length") + CHUNK_BYTES - 1) // CHUNK_BYTES,
    }
    events = pl.concat(
        ranges.lazy()
        .filter(pl.col("length") > 0)
        .select(
            "fid",
            chunk_index=bound,
            is_candidate=step * (ranges is candidates),
            is_extent=step * (ranges is extents),
        )
        for ranges in (candidates, extents)
        for step, bound in bounds.items()
    )
    return (
        events.group_by("fid", "chunk_index")
        .sum()
        .filter(pl.any_horizontal(pl.col("is_candidate", "is_extent") != 0))
        .sort("fid", "chunk_index")
        .with_columns(
            pl.col("is_candidate", "is_extent").cum_sum() > 0,
            end_chunk_index=pl.col("chunk_index").shift(-1),
        )
        .filter("is_candidate")
        .collect()
    )
