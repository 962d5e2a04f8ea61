"""Estimates of the file data that only earlier points have, and that only a hold keeps."""

from collections.abc import Iterator, Sequence

import numpy as np
import polars as pl
from msgspec.structs import replace

from fidsync.config import RetentionConfig
from fidsync.recovery.search.scanning import (
    END_ID,
    NO_END_ID,
    TableScanner,
    create_fid_filter,
)
from fidsync.repository.format.arrays import Fids
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.retention.holds import list_held_ids
from fidsync.repository.retention.policy import select_expired_points

NO_HOLD = -1
HISTORY_SCHEMA = pl.Schema(
    {
        "fid": pl.UInt64,
        "freeing_hold": pl.Int32,  # The index of the hold whose release would expire the data.
        "exclusive_hold": pl.Int32,  # The same, once retention has expired all earlier points.
        "history_bytes": pl.Int64,
    }
)

_CHUNK_COLUMNS = ["fid", "offset", "length", "resets_file", "is_patch", "point_id", "deleted"]


class _KeptPoints:
    """Some points, each with the only hold that keeps it."""

    def __init__(self, unheld_ids: set[int], ids_by_hold: Sequence[set[int]]) -> None:
        holds = dict.fromkeys(unheld_ids, NO_HOLD)
        for index, point_ids in enumerate(ids_by_hold):
            holds |= {id_: NO_HOLD if id_ in holds else index for id_ in point_ids}
        self._point_ids = np.array(sorted(holds))
        self._holds = np.array([holds[id_] for id_ in sorted(holds)], np.int32)
        self._span_indexes = np.cumulative_sum(np.diff(self._holds) != 0, include_initial=True)

    def find_holds(self, rows: pl.DataFrame) -> pl.Series:
        """Return the hold that alone keeps all points from `point_id` up to `end_point_id`."""
        first = self._point_ids.searchsorted(rows["point_id"].to_numpy())
        last = self._point_ids.searchsorted(rows["end_point_id"].to_numpy()) - 1
        is_held = (first <= last) & (self._span_indexes[first] == self._span_indexes[last])
        return pl.Series(np.where(is_held, self._holds[first], NO_HOLD), dtype=pl.Int32)


class HistoryMeter:
    """Sums the `chunks` rows that newer ones hide. It counts a shared chunk for each file."""

    def __init__(self, scanner: TableScanner, points: list[Point]) -> None:
        """`points` are all retained points, oldest first. `scanner` has the last one."""
        manifest = scanner.view.manifest
        self.hold_labels = sorted(manifest.holds, key=lambda label: (manifest.holds[label], label))
        self._scanner = scanner
        self._point_ids = np.array([point.point_id for point in points])
        ids_by_hold = [_list_ids_of_hold(manifest, label) for label in self.hold_labels]
        expired = select_expired_points(points, (), manifest.retention or RetentionConfig())
        retained_ids = set(self._point_ids.tolist()) - {point.point_id for point in expired}
        newest_ids = {p.point_id for p in (manifest.newest_point, points[-1]) if p}
        self._kept_now = _KeptPoints(retained_ids | newest_ids, ids_by_hold)
        self._kept_finally = _KeptPoints(newest_ids, ids_by_hold)

    def measure_files(self, fids: Fids) -> pl.DataFrame:
        """Return `HISTORY_SCHEMA` rows of the regular files `fids`."""
        frames = [HISTORY_SCHEMA.to_frame()]
        for rows in self._scan_hidden_rows(fids):
            first_indexes = self._point_ids.searchsorted(rows["point_id"].to_numpy())
            rows = rows.filter(pl.Series(self._point_ids[first_indexes]) < END_ID)
            rows = rows.with_columns(
                freeing_hold=self._kept_now.find_holds(rows),
                exclusive_hold=self._kept_finally.find_holds(rows),
            )
            keys = HISTORY_SCHEMA.names()[:-1]
            frames.append(rows.group_by(keys).agg(history_bytes=pl.sum("length")))
        return pl.concat(frames)

    def _scan_hidden_rows(self, fids: Fids) -> Iterator[pl.DataFrame]:
        """Yield `fid` and `length`, with the `point_id` and `end_point_id` that bound its use."""
        resets = CHUNKS.schema.to_frame().select("fid", reset_id="point_id")
        for partition in self._scanner.plan_partitions(CHUNKS, create_fid_filter(fids)):
            rows = self._scanner.read_partition(partition, _CHUNK_COLUMNS)
            rows = rows.filter(pl.col("fid").is_in(pl.lit(pl.Series(fids)).implode()))
            if rows.is_empty():
                continue
            rows = rows.sort("fid", "offset", "is_patch", "point_id")
            # A large file continues from the previous partition, which had its resets.
            new_resets = rows.filter("resets_file").select("fid", reset_id="point_id")
            resets = pl.concat([resets.filter(fid=rows["fid"][0]), new_resets])
            resets = resets.sort("fid", "reset_id")
            yield _select_hidden_rows(rows, resets)


def _select_hidden_rows(rows: pl.DataFrame, resets: pl.DataFrame) -> pl.DataFrame:
    point_id, is_patch = pl.col("point_id"), pl.col("is_patch")
    continues_key = pl.all_horizontal(
        pl.col(name) == pl.col(name).shift(1) for name in CHUNKS.key_columns
    )
    next_id = pl.when((continues_key & ~is_patch).shift(-1)).then(point_id.shift(-1))
    end_id = pl.min_horizontal(next_id, pl.lit(_find_next_resets(rows, resets)))
    replaced = rows.with_columns(end_point_id=end_id).filter(
        END_ID != NO_END_ID, ~pl.col("deleted")
    )
    replaced = replaced.select("fid", "length", "point_id", "end_point_id")
    if not rows["is_patch"].any():
        return replaced
    # A patch hides as many older bytes as it covers. Their age is known if they have its offset.
    previous_id = pl.when(continues_key, point_id.shift(1) < point_id).then(point_id.shift(1))
    covered = rows.with_columns(covered_id=previous_id.fill_null(point_id.min().over("fid")))
    covered = covered.filter(is_patch).select(
        "fid", "length", point_id="covered_id", end_point_id="point_id"
    )
    return pl.concat([replaced, covered])


def _find_next_resets(rows: pl.DataFrame, resets: pl.DataFrame) -> pl.Series:
    """Return the ID of the next reset of the file of each row, or `NO_END_ID`. Both are sorted."""
    fids, point_ids = rows["fid"].to_numpy(), rows["point_id"].to_numpy()
    reset_fids, reset_ids = resets["fid"].to_numpy(), resets["reset_id"].to_numpy()
    # One integer orders by FID and point ID: the index of the file's first row, and the point ID.
    factor = max(point_ids.max(), reset_ids.max(initial=0)) + 1
    reset_keys = fids.searchsorted(reset_fids) * factor + reset_ids
    indexes = reset_keys.searchsorted(fids.searchsorted(fids) * factor + point_ids, "right")
    has_reset = np.append(reset_fids, np.uint64(0))[indexes] == fids
    return pl.Series(np.where(has_reset, np.append(reset_ids, 0)[indexes], NO_END_ID))


def _list_ids_of_hold(manifest: Manifest, label: str) -> set[int]:
    return list_held_ids(replace(manifest, holds={label: manifest.holds[label]}))
