"""Comparing a recovery point with the snapshot that it was made from.

If each inode and each directory of the point equals the source's, and the point is a tree, then
the source has nothing else. The comparison trusts neither records nor data versions.
"""

import functools
import stat
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    INODE_SCHEMA,
    RANGE_SCHEMA,
    has_file_type,
    is_in_bitmap,
    to_bitmap,
)
from fidsync.changelog.ranges import END, split_ranges, subtract_ranges
from fidsync.recovery.handle import ViewHandle, open_cached_repository, open_cached_view
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.reader import read_extents
from fidsync.recovery.tree import get_directory_fids, get_excluded_fids
from fidsync.recovery.verification.structure import Problems
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, INODES
from fidsync.repository.query.damaged_chunks import split_by_length
from fidsync.repository.query.view import View
from fidsync.source.errors import UnreadableFileError
from fidsync.source.interface import Snapshot

# Called for each batch in worker processes, so it must be picklable and should cache its result.
OpenSnapshot = Callable[[], Snapshot]

_BATCH_INODE_COUNT = 20_000
_EXTENT_BATCH_BYTES = 64 << 30
# A read changes the access time without a record.
_COMPARED_COLUMNS = [
    name for name in INODE_SCHEMA if name not in ("fid", "atime_ns", "data_version")
]


def compare_with_snapshot(
    handle: ViewHandle,
    open_snapshot: OpenSnapshot,
    pool: WorkerPool,
    report_progress: ReportProgress,
) -> Problems:
    """Data is read as a restore reads it."""
    view = open_cached_view(handle)
    problems: Problems = defaultdict(BitMap64)
    inodes = (
        rows for page in view.scan_table(INODES) for rows in page.iter_slices(_BATCH_INODE_COUNT)
    )
    chunks = (rows for page in view.scan_table(CHUNKS) for rows in _split_chunks(page))
    for table, compare, batches in [
        (INODES, functools.partial(_compare_inodes, handle, open_snapshot), inodes),
        (CHUNKS, functools.partial(_compare_chunks, handle, open_snapshot), chunks),
    ]:
        row_count, total_count = 0, sum(run.row_count for run in view.list_runs(table))
        for batch, differences in pool.run_tasks(compare, batches):
            for subject, fids in differences.items():
                problems[f"{subject} differs from the source"] |= fids
            row_count += batch.height
            report_progress(f"Comparing {table.name}", row_count, total_count)
    return {description: fids for description, fids in problems.items() if fids}


def _compare_inodes(
    handle: ViewHandle, open_snapshot: OpenSnapshot, inodes: pl.DataFrame
) -> Problems:
    view, snapshot = open_cached_view(handle), open_snapshot()
    fids = to_bitmap(inodes["fid"])
    for fid in fids & view.point.excluded_fids:
        try:
            snapshot.read_inodes(BitMap64([fid]))
        except UnreadableFileError:  # The backup has a placeholder.
            fids.remove(fid)
    pairs = inodes.join(snapshot.read_inodes(fids), on="fid", suffix="_source")
    differences = {"existence": fids - to_bitmap(pairs["fid"])}
    for name in _COMPARED_COLUMNS:
        differences[name] = to_bitmap(
            pairs["fid"].filter(pairs[name].ne_missing(pairs[f"{name}_source"]))
        )

    directory_fids = get_directory_fids(pairs)
    digests = _digest_listings(view.list_entries(directory_fids)).items()
    source_digests = _digest_listings(snapshot.list_directories(directory_fids)).items()
    differences["listing"] = BitMap64(fid for fid, _ in digests ^ source_digests)

    files = pairs.filter(
        has_file_type(stat.S_IFREG, "mode_source") & ~is_in_bitmap(get_excluded_fids(pairs))
    )
    differences["data"] = BitMap64()
    for holes in _list_holes(view, snapshot, files.select("fid", size="size_source")):
        data = np.frombuffer(snapshot.read_data(holes), np.uint8)
        starts = (holes["length"].cum_sum() - holes["length"]).to_numpy()
        differences["data"] |= to_bitmap(holes.filter(np.maximum.reduceat(data, starts) > 0)["fid"])
    return differences


def _split_chunks(page: pl.DataFrame) -> list[pl.DataFrame]:
    """The row limit gives every worker a share of small files."""
    return [rows for part in page.iter_slices(_BATCH_INODE_COUNT) for rows in split_by_length(part)]


def _compare_chunks(
    handle: ViewHandle, open_snapshot: OpenSnapshot, chunks: pl.DataFrame
) -> Problems:
    snapshot = open_snapshot()
    # The inode comparison reports the files that are absent or shorter at the source.
    inodes = snapshot.read_inodes(to_bitmap(chunks["fid"])).filter(has_file_type(stat.S_IFREG))
    chunks = chunks.join(inodes.select("fid", "size"), on="fid", maintain_order="left")
    chunks = chunks.filter(pl.col("size") >= END)
    expected = bytes(snapshot.read_data(chunks.select(*RANGE_SCHEMA)))
    positions = chunks["length"].cum_sum() - chunks["length"]
    position_by_key = dict(zip(chunks.select("fid", "offset").rows(), positions, strict=True))
    fids = BitMap64(
        fid
        for fid, offset, data in read_extents(open_cached_repository(handle.url).store, chunks)
        if data is None or not expected.startswith(data, position_by_key[fid, offset])
    )
    return {"data": fids}


def _digest_listings(pages: Iterable[pl.DataFrame]) -> dict[int, int]:
    """Sum the hashes of each directory's entries, which needs neither an order nor memory."""
    digests: dict[int, int] = defaultdict(int)
    for page in pages:
        hashes = page.select("parent_fid", hash=pl.struct("name", "fid").hash().cast(pl.Int128))
        for fid, digest in hashes.group_by("parent_fid").sum().iter_rows():
            digests[fid] += digest
    return digests


def _list_holes(view: View, snapshot: Snapshot, files: pl.DataFrame) -> Iterator[pl.DataFrame]:
    """Yield batches of the ranges that are allocated at the source but are holes in `view`."""
    extents = snapshot.list_extents(to_bitmap(files["fid"])).join(files, on="fid")
    extents = extents.with_columns(
        length=pl.min_horizontal("length", pl.col("size") - pl.col("offset"))
    )
    extents = split_ranges(extents.filter(pl.col("length") > 0), _EXTENT_BATCH_BYTES)
    for batch in split_by_length(extents.select(*RANGE_SCHEMA), _EXTENT_BATCH_BYTES):
        holes = subtract_ranges(batch, view.read_chunks(batch))
        yield from split_by_length(split_ranges(holes, BLOCK_BYTES))
