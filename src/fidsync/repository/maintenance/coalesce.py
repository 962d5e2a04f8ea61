"""Coalescing of the rows that appends and overwrites leave in a block, as part of a compaction.

An extent is rewritten only into one that is `GROWTH_FACTOR` times as large, when its block is
complete, or when that frees half as many bytes as it writes. A byte is therefore rewritten a few
times, however often its file changes and however many points are retained.
"""

import numpy as np
import polars as pl

from fidsync.changelog.columns import to_series
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.packs import SHARED_FRAME_BYTES, hash_chunks
from fidsync.repository.format.patches import (
    find_visible_parts,
    get_positions,
    match_extents,
    number_blocks,
    number_scopes,
)
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.maintenance.repack import (
    PACK_DATA_BYTES,
    move_chunks,
    read_movable_chunks,
    write_pack,
)
from fidsync.repository.maintenance.versions import VersionFilter
from fidsync.repository.query.scanner import sort_versions
from fidsync.repository.store.base import Store

GROWTH_FACTOR = 8
MIN_COMPLETE_BLOCK_ROWS = 4
MAX_WRITTEN_BYTES_PER_FREED_BYTE = 2
ROW_BYTES = 256  # Both copies of a row and of its lookup block, and as much again for its reads.

_END = pl.col("position") + pl.col("length")


class Coalescer:
    """Rewrites the filtered `chunks` batches of the compaction that `base` opened."""

    def __init__(self, store: Store, base: Manifest, versions: VersionFilter) -> None:
        self.written_bytes = 0
        self._store = store
        self._compaction_id = base.sequence
        self._versions = versions
        self._pending_fids = to_series(base.pending.files.fids).implode()

    def merge_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Replace adjacent or overlapping rows that no retained point tells apart with one row.

        The merged row has the highest of their point IDs, so that a mirror at a pruned point finds
        the change. A concurrent writer's patches cover the same bytes with and without the merge.
        """
        extents = self._select_fragmented_blocks(rows)
        if extents.is_empty():
            return rows
        intervals = self._versions.find_merge_intervals(rows)[extents["index"].to_numpy()]
        scopes = number_scopes(extents["block"].to_numpy(), intervals + 1)
        is_mergeable = (intervals >= 0) & (np.bincount(scopes)[scopes] > 1)
        if not is_mergeable.any():
            return rows
        parts = find_visible_parts(extents, scopes, is_mergeable)
        extents = extents.with_columns(
            position=get_positions(extents, scopes),
            visible_bytes=np.bincount(parts.indexes, parts.lengths, len(extents)).astype(np.int64),
        )
        members = _group_extents(extents.filter(is_mergeable).remove("deleted"))
        if members.is_empty():
            return rows
        members = members.with_columns(pack_index=pl.col("length").cum_sum() // PACK_DATA_BYTES)
        members = members.with_columns(pl.first("pack_index").over("group"))
        part_rows = pl.DataFrame(parts._asdict()).with_columns(extents["index"][parts.indexes])
        is_kept, frames = np.ones(rows.height, np.bool_), list[pl.DataFrame]()
        for batch in members.partition_by("pack_index"):
            replaced_indexes, new_rows = self._merge_groups(batch, part_rows)
            is_kept[replaced_indexes.to_numpy()] = False
            frames += map(CHUNKS.conform_rows, new_rows)
        return sort_versions(CHUNKS, pl.concat([rows.filter(is_kept), *frames]))

    def colocate_chunks(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Move the small chunks of a block that are spread over many packs into one pack."""
        extents = self._select_fragmented_blocks(rows)
        if extents.is_empty():
            return rows
        extents = extents.filter(
            ~pl.col("deleted"),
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
        """Return the extents of blocks with a patch or several keys, and their `index` in `rows`.

        A row whose key has a newer version is omitted, because each version would get its own copy.
        """
        if rows.is_empty():
            return rows
        blocks, is_newest = number_blocks(rows), ~CHUNKS.match_next_key(rows)
        is_fragmented = np.bincount(blocks, is_newest) >= MIN_COMPLETE_BLOCK_ROWS
        is_fragmented[blocks[rows["is_patch"].to_numpy()]] = True
        if not is_fragmented.any():
            return rows.clear()
        return (
            rows.with_row_index()
            .with_columns(block=blocks)
            .filter(is_fragmented[blocks] & is_newest & match_extents(rows))
            .remove(pl.col("fid").is_in(self._pending_fids))
        )

    def _merge_groups(
        self, members: pl.DataFrame, parts: pl.DataFrame
    ) -> tuple[pl.Series, list[pl.DataFrame]]:
        """Return the `index` of each member of a group whose data is intact, and the new rows."""
        data = pl.Series("data", read_movable_chunks(self._store, members), pl.Binary)
        needs_patch = pl.col("is_patch") | (pl.col("visible_bytes") < pl.col("length"))
        members = members.with_columns(
            data_index=pl.int_range(pl.len()),
            needs_patch=needs_patch.any().over("group"),
            is_lost=data.is_null(),
        )
        parts = (
            members.join(parts, on="index")
            .with_columns(pl.col("offset", "position") + pl.col("skipped_bytes"), length="lengths")
            .sort("position")
        )
        # The loss of a run can expose older rows that overlap the newer ones.
        lost_groups = parts.filter(pl.col("position") < _END.shift())["group"]
        lost_groups = lost_groups.append(members.filter("is_lost")["group"]).implode()
        members, parts = (
            frame.remove(pl.col("group").is_in(lost_groups)) for frame in (members, parts)
        )

        starts_row = (pl.col("position") != _END.shift()) | (pl.col("group").diff() != 0)
        # A reset must keep its own point ID, or it would hide rows of other blocks.
        is_newest_reset = pl.col("resets_file") & (pl.col("point_id") == pl.max("point_id"))
        merged = parts.group_by(row=starts_row.fill_null(True).cum_sum(), maintain_order=True).agg(
            pl.first("index", "fid", "offset"),
            pl.sum("length"),
            pl.max("point_id"),
            resets_file=(is_newest_reset & ~pl.col("needs_patch")).any(),
            has_older_reset=(pl.col("resets_file") & ~is_newest_reset).any(),
            is_patch=pl.first("needs_patch"),
        )
        if merged.height:
            chunks, spans = data.to_list(), parts["data_index", "skipped_bytes", "length"].rows()
            content = b"".join(chunks[i][start : start + length] for i, start, length in spans)
            locations, size = write_pack(self._store, self._compaction_id, content, merged)
            self.written_bytes += size
            merged = merged.with_columns(*locations, hash_chunks(content, merged["length"]))
        replaced_versions = merged.remove(pl.col("is_patch") | pl.col("has_older_reset"))
        tombstones = members.remove("is_patch").join(replaced_versions, on="index", how="anti")
        columns = ["fid", "offset", "point_id", "resets_file"]
        return members["index"], [merged, tombstones.select(*columns, deleted=True)]


def _group_extents(extents: pl.DataFrame) -> pl.DataFrame:
    """Return the `extents` to merge. Those with the same `group` are consecutive.

    Rows that overlap form a cluster, which is merged whole or not at all.
    """
    starts_cluster = (pl.col("position") >= _END.cum_max().shift()).fill_null(True)
    extents = extents.sort("position").with_columns(cluster=starts_cluster.cum_sum())
    freed_bytes = pl.sum("length") - pl.sum("visible_bytes") + ROW_BYTES * (pl.len() - 1)
    clusters = extents.group_by("cluster", maintain_order=True).agg(
        pl.min("position"),
        length=_END.max() - pl.min("position"),
        ends_block=((pl.col("offset") + pl.col("length")) % BLOCK_BYTES == 0).any(),
        # Other rows can need the rest of a sliced chunk, so copying the slice may free nothing.
        chunk_bytes=pl.coalesce("chunk_length", "length").max(),
        has_slice=pl.col("chunk_length").is_not_null().any(),
        frees_space=MAX_WRITTEN_BYTES_PER_FREED_BYTE * freed_bytes >= pl.sum("visible_bytes"),
    )
    group = (pl.col("position") != _END.shift()).fill_null(True).cum_sum()
    clusters = clusters.with_columns(group=group).with_columns(
        is_required=pl.col("frees_space")
        | (
            pl.last("ends_block")
            & (pl.len() >= MIN_COMPLETE_BLOCK_ROWS)
            & ~pl.col("has_slice").any()
        ).over("group")
    )
    is_small = pl.max_horizontal("length", "chunk_bytes") < SHARED_FRAME_BYTES
    clusters = clusters.filter(pl.col("is_required") | is_small)
    while True:
        clusters = clusters.with_columns(group=group)
        selected = clusters.filter(pl.col("is_required") | _is_small_part("group"))
        if selected.height == clusters.height:
            return extents.join(clusters["cluster", "group"], "cluster", maintain_order="left")
        clusters = selected


def _is_small_part(group_column: str) -> pl.Expr:
    return GROWTH_FACTOR * pl.col("length") <= pl.sum("length").over(group_column)
