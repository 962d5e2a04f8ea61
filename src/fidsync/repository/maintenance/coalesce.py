"""Coalescing of the small extents that appends leave in a block, as part of a compaction.

An extent is rewritten only into one that is `GROWTH_FACTOR` times as large, or when its block is
complete. A byte is therefore rewritten a few times, however often its file grows.
"""

import numpy as np
import polars as pl

from fidsync.changelog.columns import to_series
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.packs import SHARED_FRAME_BYTES, hash_chunks
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.maintenance.repack import (
    PACK_DATA_BYTES,
    move_chunks,
    read_movable_chunks,
    write_pack,
)
from fidsync.repository.maintenance.versions import VersionFilter
from fidsync.repository.store.base import Store

GROWTH_FACTOR = 8
MIN_COMPLETE_BLOCK_ROWS = 4

_END = pl.col("offset") + pl.col("length")


class Coalescer:
    """Rewrites the filtered `chunks` batches of the compaction that `base` opened."""

    def __init__(self, store: Store, base: Manifest, versions: VersionFilter) -> None:
        self.written_bytes = 0
        self._store = store
        self._compaction_id = base.sequence
        self._versions = versions
        self._pending_fids = to_series(base.pending.files.fids).implode()

    def merge_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Replace adjacent rows that the same retained points see with one row and tombstones.

        The merged row has the highest of their point IDs, so that a mirror at a pruned point finds
        the change. A writer that changes one of the rows writes all keys of the block again, so
        its rows are right whether or not its base includes this merge.
        """
        members = self._select_adjacent_rows(rows)
        if members.is_empty():
            return rows
        members = members.with_columns(pack_index=pl.col("length").cum_sum() // PACK_DATA_BYTES)
        members = members.with_columns(pl.first("pack_index").over("group"))
        changed = pl.concat(map(self._merge_groups, members.partition_by("pack_index")))
        unchanged = rows.with_row_index().join(changed, on="index", how="anti")
        return pl.concat([unchanged, changed]).sort("index").drop("index")

    def colocate_chunks(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Move the small chunks of a block that are spread over many packs into one pack."""
        extents = self._select_fragmented_blocks(rows)
        if extents.is_empty():
            return rows
        extents = extents.filter(
            pl.col("next_point_id").is_null(),
            pl.col("chunk_length").is_null(),
            pl.col("length") < SHARED_FRAME_BYTES,
        )
        parts = extents.group_by("block", "pack_key").agg("index", pl.sum("length"))
        parts = parts.filter(pl.col("length") < SHARED_FRAME_BYTES)
        while (smaller := parts.filter(_is_small_part("block"))).height < parts.height:
            parts = smaller
        is_selected = np.zeros(rows.height, np.bool_)
        is_selected[parts["index"].explode().drop_nulls().to_numpy()] = True
        rows, written_bytes = move_chunks(
            self._store,
            rows,
            pl.Series(is_selected),
            lambda chunks: read_movable_chunks(self._store, chunks),
            self._compaction_id,
        )
        self.written_bytes += written_bytes
        return rows

    def _select_fragmented_blocks(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the live rows of blocks with several keys, and their `index` in `rows`."""
        fids, offsets = rows["fid"].to_numpy(), rows["offset"].to_numpy()
        starts_block = (fids != np.roll(fids, 1)) | (
            np.diff(offsets // BLOCK_BYTES, prepend=-1) != 0
        )
        blocks = np.cumsum(starts_block)
        has_next = CHUNKS.match_next_key(rows)
        is_fragmented = np.bincount(blocks, ~has_next)[blocks] >= MIN_COMPLETE_BLOCK_ROWS
        if not is_fragmented.any():
            return rows.clear()
        next_point_id = pl.when(pl.Series(has_next)).then(pl.col("point_id").shift(-1))
        return (
            rows.with_row_index()
            .with_columns(block=blocks, next_point_id=next_point_id)
            .filter(is_fragmented)
            .remove(pl.col("deleted") | pl.col("fid").is_in(self._pending_fids))
        )

    def _select_adjacent_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the rows to merge. Those with the same `group` are consecutive."""
        extents = self._select_fragmented_blocks(rows)
        if extents.is_empty():
            return extents
        next_point_ids = extents["next_point_id"].fill_null(-1).to_numpy()
        extents = extents.with_columns(
            start_interval=self._versions.find_merge_intervals(rows)[extents["index"].to_numpy()],
            end_interval=self._versions.retained_ids.searchsorted(next_point_ids),
        )
        scope = ["block", "start_interval", "end_interval"]
        extents = extents.filter(pl.col("start_interval") >= 0).sort(*scope, "offset")
        starts_group = pl.any_horizontal(
            pl.col(scope) != pl.col(scope).shift(), pl.col("offset") != _END.shift()
        )
        group = starts_group.fill_null(True).cum_sum()
        extents = extents.with_columns(group=group).with_columns(
            completes_block=(
                (_END.last() % BLOCK_BYTES == 0)
                & (pl.len() >= MIN_COMPLETE_BLOCK_ROWS)
                # Otherwise every few small overwrites would rewrite a whole block.
                & pl.col("chunk_length").is_null().all()
            ).over("group")
        )
        extents = extents.filter(
            pl.col("completes_block") | (pl.col("length") < SHARED_FRAME_BYTES)
        )
        while True:
            extents = extents.with_columns(group=group)
            selected = extents.filter(pl.col("completes_block") | _is_small_part("group"))
            if selected.height == extents.height:
                return extents
            extents = selected

    def _merge_groups(self, members: pl.DataFrame) -> pl.DataFrame:
        """Return `index` and the new row for each member of a group whose data is intact."""
        data = pl.Series("data", read_movable_chunks(self._store, members), pl.Binary)
        members = members.with_columns(data).filter(~pl.col("data").has_nulls().over("group"))
        is_first = pl.col("group").is_first_distinct()
        columns = ["index", "fid", "offset", "point_id", "resets_file"]
        point_id = pl.max("point_id").over("group")
        # A reset must keep its own point ID, or it would hide rows of other blocks.
        has_older_reset = pl.col("resets_file") & (pl.col("point_id") < point_id)
        merged = members.with_columns(
            pl.sum("length").over("group"), point_id, pl.col("resets_file") & ~has_older_reset
        )
        merged = merged.filter(is_first).select(*columns, "length")
        if merged.height:
            content = b"".join(members["data"].to_list())
            locations, size = write_pack(self._store, self._compaction_id, content, merged)
            self.written_bytes += size
            merged = merged.with_columns(*locations, hash_chunks(content, merged["length"]))
        tombstones = members.filter(~is_first | has_older_reset).select(*columns, deleted=True)
        return pl.concat(
            rows.select("index").hstack(CHUNKS.conform_rows(rows)) for rows in (merged, tombstones)
        )


def _is_small_part(group_column: str) -> pl.Expr:
    return GROWTH_FACTOR * pl.col("length") <= pl.sum("length").over(group_column)
