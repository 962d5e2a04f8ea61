"""What happened to files between two points."""

import stat
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, has_file_type, is_in_bitmap, to_bitmap
from fidsync.changelog.ranges import clip_ranges, merge_ranges
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.packs import read_intact_chunks
from fidsync.repository.format.tables import PENDING
from fidsync.repository.mass_changes.exclusions import select_excluded_fids
from fidsync.repository.mass_changes.scans import FID_HASH, ScanProgress, scan_inode_versions
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store

COMPARED_FILE_COUNT = 32

_OLD_FILE_AGE_NS = 86400 * 10**9
_BLOCK_BYTES = 4096
_BATCH_FILE_COUNT = 100_000


class ChangedFids:
    """Collects the FIDs that changed after each of `points`, up to the next one."""

    def __init__(
        self, points: Sequence[Point], sampling_interval: int = 1, min_ctime_ns: int | None = None
    ) -> None:
        self._point_ids = pl.Series([point.point_id for point in points])
        self._sampling_interval = sampling_interval
        self._min_ctime_ns = min_ctime_ns
        self._progress = ScanProgress()
        self._fids: dict[int, BitMap64] = defaultdict(BitMap64)

    def scan_view(self, view: View) -> None:
        """`view` is that of the last point. After an error, a further call continues the scan."""
        point_ids = self._point_ids
        for rows in scan_inode_versions(
            view, point_ids[0], None, self._sampling_interval, self._min_ctime_ns, self._progress
        ):
            rows = rows.select("fid", index=point_ids.search_sorted(rows["point_id"], "left") - 1)
            for (index,), group in rows.group_by("index"):
                self._fids[index] |= to_bitmap(group["fid"])

    def take_batches(self, index: int) -> list[BitMap64]:
        """Remove and return the FIDs that changed after the point at `index`."""
        return list(split_fids(self._fids.pop(index, BitMap64())))


def split_fids(fids: BitMap64) -> Iterator[BitMap64]:
    for start in range(0, len(fids), _BATCH_FILE_COUNT):
        yield fids[start : start + _BATCH_FILE_COUNT]


def get_max_old_mtime(base: Point) -> int:
    return base.cut_time_ns - _OLD_FILE_AGE_NS


def select_files(base: View, inodes: pl.DataFrame) -> pl.DataFrame:
    """Return the regular files whose data is backed up, with the column `is_old`."""
    files = inodes.filter(has_file_type(stat.S_IFREG), pl.col("data_version").is_not_null())
    files = files.remove(is_in_bitmap(select_excluded_fids(base, to_bitmap(files["fid"]))))
    is_old = pl.col("mtime_ns") <= get_max_old_mtime(base.point)
    return files.select("fid", "uid", "size", "mtime_ns", "data_version", "point_id", is_old=is_old)


def compare_files(files: pl.DataFrame, view: View) -> pl.DataFrame:
    """Add `is_deleted`, `is_written` and `is_changed` to rows of `select_files`.

    A file that `view` excludes, or has without its data, is deleted and `is_dataless`.
    It `has_stale_data` if only its path is excluded, as after the move of its directory.
    """
    inodes = view.read_inodes(to_bitmap(files["fid"]))
    is_excluded = is_in_bitmap(select_excluded_fids(view, to_bitmap(inodes["fid"])))
    new_version = pl.when(~is_excluded).then("data_version")
    inodes = inodes.select(
        "fid",
        new_mtime_ns="mtime_ns",
        new_version=new_version,
        has_stale_data=is_excluded & pl.col("data_version").is_not_null(),
    )
    is_written = (pl.col("data_version") != pl.col("new_version")) & (pl.col("size") > 0)
    is_deleted = pl.col("new_version").is_null()
    return files.join(inodes, on="fid", how="left").with_columns(
        is_deleted=is_deleted,
        is_dataless=is_deleted & pl.col("new_mtime_ns").is_not_null(),
        is_written=is_written.fill_null(False),
        # A new `mtime_ns` counts, because the file is not old at its next change.
        is_changed=is_deleted
        | is_written.fill_null(False)
        | pl.col("mtime_ns").ne_missing(pl.col("new_mtime_ns")),
    )


def add_name_stems(entries: pl.DataFrame) -> pl.DataFrame:
    """Also return each entry without its last extension, which ransomware tends to add."""
    stems = pl.Series([name.rpartition(b".")[0] for name in entries["name"]], dtype=pl.Binary)
    return pl.concat([entries, entries.with_columns(name=stems)])


def estimate_overwritten_fraction(
    store: Store, base: View, view: View, files: pl.DataFrame
) -> float:
    """Return the fraction of the written `files` whose start or most of whose interior differs.

    That separates encryption and truncation from appends and short updates.
    """
    files = files.filter("is_written").unique("fid")  # A sample has one row for each hard link.
    # A file of which only the inode is pending still has the data of its last exact version.
    base_pending = base.read_rows(PENDING, to_bitmap(files["fid"])).filter(pl.col("length") > 0)
    files = files.join(base_pending, on="fid", how="anti")
    files = files.bottom_k(COMPARED_FILE_COUNT, by=FID_HASH).sort("fid")
    if files.is_empty():
        return 0.0
    is_overwritten = _compare_blocks(store, base, view, files, pl.lit(0))
    if (others := files.filter(~is_overwritten)).height:  # Encryption can spare a header.
        offsets = (pl.col("size") // 4 * quarter for quarter in (1, 2, 3))
        results = [_compare_blocks(store, base, view, others, offset) for offset in offsets]
        is_overwritten[~is_overwritten] = np.sum(results, axis=0) >= 2
    return float(np.mean(is_overwritten))


def _compare_blocks(
    store: Store, base: View, view: View, files: pl.DataFrame, offset: pl.Expr
) -> NDArray[np.bool_]:
    """Return whether most bytes at `offset` differ, for each of the sorted `files`."""
    length = (pl.col("size") - offset).clip(0, _BLOCK_BYTES)
    ranges = files.select("fid", offset=offset, length=length).cast(RANGE_SCHEMA)
    # A mass overwrite usually exceeds the link, so its data is still pending.
    differs = _match_bytes(merge_ranges(view.read_rows(PENDING, to_bitmap(ranges["fid"]))), ranges)
    rows, lengths = view.read_chunks(ranges), ranges["length"].to_numpy()
    # The older rows are also those of `base`, whose lookup would read the history of their blocks.
    is_unchanged = _match_bytes(rows.filter(pl.col("point_id") <= base.point_id), ranges) & ~differs
    if (needs_data := 2 * is_unchanged.sum(axis=1) < lengths).any():
        ranges = ranges.filter(needs_data)
        rows = rows.join(ranges, on="fid", how="semi")
        base_blocks = _read_blocks(store, base.read_chunks(ranges), ranges)
        differs[needs_data] |= base_blocks != _read_blocks(store, rows, ranges)
    return np.asarray(2 * differs.sum(axis=1) > lengths)


def _match_bytes(rows: pl.DataFrame, ranges: pl.DataFrame) -> NDArray[np.bool_]:
    """Return for each byte of each of the sorted `ranges` whether one of `rows` covers it."""
    is_covered, starts = np.zeros((len(ranges), _BLOCK_BYTES), np.bool_), ranges["offset"].to_list()
    for index, offset, length in clip_ranges(rows, ranges)[
        "range_index", "offset", "length"
    ].rows():
        is_covered[index, offset - starts[index] :][:length] = True
    return is_covered


def _read_blocks(store: Store, rows: pl.DataFrame, ranges: pl.DataFrame) -> NDArray[np.uint8]:
    """Return the bytes of `rows` in each of the sorted `ranges`. Damaged data reads as zeros."""
    blocks = np.zeros((len(ranges), _BLOCK_BYTES), np.uint8)
    indexes = ranges["fid"].search_sorted(rows["fid"])
    chunks = read_intact_chunks(store, rows)
    for index, offset, data in zip(indexes, rows["offset"], chunks, strict=True):
        _, start, length = ranges.row(index)
        part = np.frombuffer(data or b"", np.uint8)[
            max(start - offset, 0) : start + length - offset
        ]
        blocks[index, max(offset - start, 0) :][: len(part)] = part
    return blocks
