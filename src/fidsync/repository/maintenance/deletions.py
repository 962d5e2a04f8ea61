"""Finds the runs whose compaction frees the most file data, from a sample of the deleted files.

The list is a hint. Without it, the rotation over all runs frees the same data later.
"""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import select_fids, to_bitmap
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.mass_changes.counters import read_state_object, write_state_object
from fidsync.repository.mass_changes.scans import ScanProgress, scan_inode_versions
from fidsync.repository.repository import Repository

DELETIONS_KEY = "detection/deletions"

_SAMPLED_FILE_COUNT, _SAMPLED_ROW_COUNT = 4096, 1_000_000  # At most, in one step.
_MAX_FILE_COUNT = 20_000  # The largest are kept.
_MIN_FILE_BYTES = 64 << 10
_MIN_FREED_BYTES_PER_RUN_BYTE = 4

_SCHEMA = pl.Schema(
    {
        "fid": pl.UInt64,
        "byte_count": pl.Int64,  # Includes the files that it represents.
        "written_point_id": pl.Int64,  # None of its `chunks` rows is newer.
        "kept_point_id": pl.Int64,  # The last point that may still have it.
    }
)


class DeletedFiles:
    """Not thread-safe."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._state: tuple[int, pl.DataFrame] | None = None  # The cursor, and the files.

    def sample_new_points(self) -> None:
        """Call this before pruning, which removes the attributes of deleted files."""
        store = self._repository.store
        cursor, files = self._state or read_state_object(store, DELETIONS_KEY, _SCHEMA)
        manifest, added = self._repository.chain.apply_to_newest(
            lambda manifest: self._sample_files(manifest, cursor)
        )
        self._state = (
            manifest.last_point_id,
            pl.concat([files, added]).top_k(_MAX_FILE_COUNT, by="byte_count"),
        )
        if added.height:
            write_state_object(store, DELETIONS_KEY, *self._state)

    def take_reclaimable_runs(self) -> list[str]:
        """Return the keys of the runs with files that no point has any more, the best first."""
        if not self._state or self._state[1].is_empty():
            return []
        cursor, old_files = self._state
        _, (files, keys) = self._repository.chain.apply_to_newest(
            lambda manifest: self._select_runs(manifest, old_files)
        )
        self._state = cursor, files
        if files.height < old_files.height:
            write_state_object(self._repository.store, DELETIONS_KEY, cursor, files)
        return keys

    def _sample_files(self, manifest: Manifest, cursor: int) -> pl.DataFrame:
        points = self._repository.catalog.scan_points(manifest, omits_fid_sets=True)
        base, deleted_count, row_count = None, 0, 0
        for base in (point for point in points if point.epoch == manifest.epoch):
            if base.point_id <= cursor or not cursor:
                break
            deleted_count += base.stats.deleted_entry_count
            row_count += base.stats.inode_count
        if not (base and deleted_count):
            return _SCHEMA.to_frame()
        interval = max(deleted_count // _SAMPLED_FILE_COUNT, row_count // _SAMPLED_ROW_COUNT) + 1
        repository, progress, frames = self._repository, ScanProgress(), list[pl.DataFrame]()

        def read_base_rows(newest: Manifest) -> pl.DataFrame:
            view = repository.open_view(newest, manifest.last_point_id)
            frames.extend(scan_inode_versions(view, base.point_id, None, interval, None, progress))
            fids = BitMap64().union(*(select_fids(rows, pl.col("deleted")) for rows in frames))
            return repository.open_view(newest, base.point_id).read_inodes(fids)

        _, base_rows = repository.chain.apply_to_newest(read_base_rows)
        if not frames:
            return _SCHEMA.to_frame()
        deleted = (versions := pl.concat(frames).unique()).filter("deleted")
        rows = pl.concat([base_rows[versions.columns], versions])
        files = (
            rows.filter(pl.col("size") * interval >= _MIN_FILE_BYTES)
            .group_by("fid")
            .agg(
                byte_count=pl.max("size").clip(upper_bound=1 << 40) * interval,
                written_point_id=pl.max("point_id"),
            )
        )
        ends = deleted.select("fid", kept_point_id=pl.col("point_id") - 1)
        return files.join(ends, on="fid").cast(_SCHEMA)

    def _select_runs(
        self, manifest: Manifest, files: pl.DataFrame
    ) -> tuple[pl.DataFrame, list[str]]:
        """Also return the files that a point still has."""
        point_ids = pl.Series([0, *get_point_ids(manifest)])
        indexes = point_ids.search_sorted(files["kept_point_id"], "right") - 1
        files = files.with_columns(previous_id=point_ids.gather(indexes))
        is_kept = pl.col("previous_id") == pl.col("kept_point_id")
        kept = [files.filter(is_kept)]
        for (point_id,), group in files.filter(~is_kept, pl.col("previous_id") > 0).group_by(
            "previous_id"
        ):
            view = self._repository.open_view(manifest, point_id)
            kept.append(group.join(view.read_inodes(to_bitmap(group["fid"])), "fid", "semi"))
        kept_files = pl.concat(kept).with_columns(kept_point_id="previous_id")
        freed = files.join(kept_files, "fid", "anti").sort("fid")
        freed_bytes = {}
        fids, byte_counts, written_ids = (freed[name].to_numpy() for name in _SCHEMA.names()[:3])
        for run in self._repository.catalog.list_runs(manifest) if freed.height else ():
            if run.table == CHUNKS.name and run.pack_key_range:
                is_in_run = (run.first_fid <= fids) & (fids <= run.last_fid)
                byte_count = byte_counts[is_in_run & (written_ids >= run.min_point_id)].sum()
                if byte_count >= _MIN_FREED_BYTES_PER_RUN_BYTE * run.size:
                    freed_bytes[run.object_key] = byte_count
        return kept_files[_SCHEMA.names()], sorted(freed_bytes, key=lambda key: -freed_bytes[key])
