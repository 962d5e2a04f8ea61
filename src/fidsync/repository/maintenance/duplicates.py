"""Frees the copies that release 0.3 made when it coalesced each retained version of a block.

A superseded version becomes slices of the longest version of its key, and small chunks of the bytes
that differ. No patch is used, because later rows of that release replace only keys.
"""

import itertools

import numpy as np
import polars as pl

from fidsync.repository.format.packs import hash_chunks
from fidsync.repository.format.patches import describe_slices
from fidsync.repository.format.tables import CHUNKS, LOCATION_COLUMNS
from fidsync.repository.maintenance.coalesce import ROW_BYTES
from fidsync.repository.maintenance.repack import PACK_DATA_BYTES, read_movable_chunks, write_pack
from fidsync.repository.maintenance.versions import VersionFilter
from fidsync.repository.query.damaged_chunks import split_by_length
from fidsync.repository.query.scanner import sort_versions
from fidsync.repository.store.base import Store

_MIN_FREED_BYTES_PER_WRITTEN_BYTE = 4
_KEY = CHUNKS.key_columns
_VERSION = [*_KEY, "point_id"]
_PART_SCHEMA = pl.Schema(
    {"index": pl.UInt32, "skipped_bytes": pl.Int64, "length": pl.Int64, "data": pl.Binary}
)


def remove_duplicates(
    store: Store, compaction_id: int, versions: VersionFilter, rows: pl.DataFrame
) -> tuple[pl.DataFrame, int]:
    """Return the filtered batch `rows` without copies, and the size of the packs written."""
    copies, references = _select_copies(rows, versions)
    frames, written_bytes = [], 0
    for batch in split_by_length(copies, PACK_DATA_BYTES):
        parts = _compare_copies(store, batch, references.join(batch, _KEY, "semi"))
        parts = parts.join(batch.drop("length"), "index", maintain_order="left")
        shared = parts.filter(pl.col("data").is_null()).drop("hash", *LOCATION_COLUMNS)
        chunks = references.select(*_KEY, "hash", *LOCATION_COLUMNS, chunk_length="length")
        shared = shared.drop("chunk_length").join(chunks, _KEY)
        frames.append(describe_slices(_move_to_part_offsets(shared)))
        if (own := _move_to_part_offsets(parts.drop_nulls("data"))).height:
            data = b"".join(own["data"])
            locations, size = write_pack(store, compaction_id, data, own)
            frames.append(own.with_columns(*locations, hash_chunks(data, own["length"])))
            written_bytes += size
    if not any(map(len, frames)):
        return rows, written_bytes
    parts = pl.concat(frame.select("index", "end_id", *rows.columns) for frame in frames)
    return _replace_rows(rows, parts, versions), written_bytes


def _select_copies(
    rows: pl.DataFrame, versions: VersionFilter
) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return the rows that may be copies, until `end_id`, and the longest row of each key."""
    chunks = (
        rows.with_row_index()
        .with_columns(
            end_id=pl.col("point_id").shift(-1),
            is_superseded=CHUNKS.match_next_key(rows) & versions.match_known_successors(rows),
        )
        .remove(pl.col("deleted") | pl.col("is_patch") | pl.col("chunk_length").is_not_null())
        .filter(pl.col("length") >= _MIN_FREED_BYTES_PER_WRITTEN_BYTE * ROW_BYTES)
    )
    # The versions that windows have sent are in different packs, and need not be read.
    keys = chunks.group_by(*_KEY, "pack_key").agg(count=pl.n_unique("hash"))
    chunks = chunks.join(keys.filter(pl.col("count") > 1), _KEY, "semi", maintain_order="left")
    references = chunks.sort("length", "point_id").unique(_KEY, keep="last")
    copies = chunks.join(references, [*_KEY, *LOCATION_COLUMNS], "anti", maintain_order="left")
    return copies.filter("is_superseded"), references


def _compare_copies(store: Store, copies: pl.DataFrame, references: pl.DataFrame) -> pl.DataFrame:
    """Divide each row that mostly equals its reference. Only the parts that differ have `data`."""
    contents = dict(
        zip(references[_KEY].rows(), read_movable_chunks(store, references), strict=True)
    )
    parts = []
    for (index, fid, offset), data in zip(
        copies["index", *_KEY].rows(), read_movable_chunks(store, copies), strict=True
    ):
        if data is None or (reference := contents[fid, offset]) is None:
            continue
        differs = np.frombuffer(data, np.uint8) != np.frombuffer(reference, np.uint8, len(data))
        offsets = np.flatnonzero(differs)
        is_start = np.diff(offsets, prepend=-2 * ROW_BYTES) >= 2 * ROW_BYTES
        starts, ends = offsets[is_start], offsets[np.roll(is_start, -1)] + 1
        written_bytes = (ends - starts + 2 * ROW_BYTES).sum()
        if _MIN_FREED_BYTES_PER_WRITTEN_BYTE * written_bytes <= len(data):
            bounds = [0, *np.stack([starts, ends], axis=1).ravel().tolist(), len(data)]
            parts += [
                (index, start, end - start, data[start:end] if number % 2 else None)
                for number, (start, end) in enumerate(itertools.pairwise(bounds))
                if start < end
            ]
    return pl.DataFrame(parts, _PART_SCHEMA, orient="row")


def _move_to_part_offsets(parts: pl.DataFrame) -> pl.DataFrame:
    skipped_bytes = pl.col("skipped_bytes")
    return parts.with_columns(
        pl.col("offset") + skipped_bytes, pl.col("resets_file") & (skipped_bytes == 0)
    )


def _replace_rows(rows: pl.DataFrame, parts: pl.DataFrame, versions: VersionFilter) -> pl.DataFrame:
    """Each new key needs a newer version that hides it from the same retained point as its row."""
    next_ids = _find_next_ids(parts, rows).fill_null(parts["end_id"])
    intervals, end_intervals = map(versions.retained_ids.searchsorted, (next_ids, parts["end_id"]))
    parts = parts.join(parts.filter(intervals < end_intervals), "index", "anti")
    kept = rows.with_row_index().join(parts, "index", "anti").drop("index")
    obsolete = parts.select(*_VERSION, deleted=True, is_patch=False)
    kept = pl.concat([kept.join(obsolete, obsolete.columns, "anti"), parts[rows.columns]])
    next_ids = _find_next_ids(parts, kept)
    unhidden = parts.filter((next_ids > parts["end_id"]).fill_null(True))
    tombstones = CHUNKS.conform_rows(unhidden.select(*_KEY, point_id="end_id", deleted=True))
    return sort_versions(CHUNKS, pl.concat([kept, tombstones]))


def _find_next_ids(parts: pl.DataFrame, rows: pl.DataFrame) -> pl.Series:
    """Return for each of `parts` the point ID of the next version of its key in `rows`, or null."""
    later = rows.remove("is_patch").select(*_VERSION, next_id="point_id").sort("point_id")
    joined = (
        parts[_VERSION]
        .with_row_index()
        .sort("point_id")
        .join_asof(
            later,
            on="point_id",
            by=_KEY,
            strategy="forward",
            allow_exact_matches=False,
            check_sortedness=False,
        )
    )
    return joined.sort("index")["next_id"]
