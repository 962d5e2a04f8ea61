"""A task over the files of one FID range. It reads their rows and their data once."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import ROOT_FID, slice_fids
from fidsync.recovery.points.handle import ViewHandle
from fidsync.recovery.points.tree import get_directory_fids, is_invalid_entry
from fidsync.recovery.verification.links import compare_link_counts, count_entries, count_inodes
from fidsync.recovery.verification.rows import (
    DATALESS_DESCRIPTION,
    INVALID_ENTRY_DESCRIPTION,
    INVALID_INODE_DESCRIPTION,
    Problems,
    add_problems,
    find_dataless_files,
    find_invalid_extents,
    find_invalid_inodes,
    select_point_problems,
)
from fidsync.recovery.verification.scrub import ChunkSummary, summarize_chunks
from fidsync.recovery.verification.views import open_task_view
from fidsync.repository.format.packs import read_intact_chunks
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, INODES, PARENTS, Table
from fidsync.repository.query.view import View

# The files of a task have about this size in all, which bounds its `chunks` rows and its parts.
_MAX_TOTAL_FILE_BYTES = 64 << 30
_MAX_INODE_MEMORY_BYTES = 64 << 20

FileKey = tuple[int, int]  # A FID, and an offset that starts a block.


class FileTask(NamedTuple):
    """The chunks with `start <= key < end`, and the inodes whose offset 0 is in that range."""

    view: ViewHandle
    start: FileKey
    end: FileKey
    fids: BitMap64 | None  # None selects all files of the range.
    max_inode_count: int
    batch_bytes: int
    checks_tree: bool
    changed_since_point_id: int | None


class FileSummary(NamedTuple):
    inode_count: int
    changed_inode_count: int
    chunks: ChunkSummary
    problems: Problems


class FileResult(NamedTuple):
    parts: list[FileTask]
    summary: FileSummary | None  # None if there are `parts`.


# Receives the view, the `inodes` and `chunks` rows of a task, and the data of the latter.
CompareRows = Callable[[View, pl.DataFrame, pl.DataFrame, list[bytes | None]], Problems]


def check_files(task: FileTask) -> FileResult:
    return run_file_task(task, None)


def run_file_task(task: FileTask, compare_rows: CompareRows | None) -> FileResult:
    view = open_task_view(task.view)
    # The first file can start before the task.
    inodes, bounds = _read_or_divide_inodes(_scan_rows(view, task, INODES))
    if bounds := bounds or _divide_by_inodes(task, inodes):
        return _create_parts(task, bounds)
    pages, bounds = _read_or_divide_chunks(task, _scan_chunks(view, task, inodes))
    if bounds:
        return _create_parts(task, bounds)

    chunks = CHUNKS.concat_rows(pages)
    data = read_intact_chunks(view.scanner.store, chunks)
    own_inodes = _omit_continued_file(task, inodes)
    problems = compare_rows(view, own_inodes, chunks, data) if compare_rows else {}
    if task.checks_tree:
        found = find_invalid_extents(view, chunks, inodes) | _check_inodes(view, task, own_inodes)
        add_problems(problems, select_point_problems(view, found))
        if not compare_rows:  # A listing that equals the source's is valid.
            for page in view.list_entries(get_directory_fids(own_inodes)):
                fids = to_bitmap(page.filter(is_invalid_entry())["parent_fid"])
                add_problems(problems, {INVALID_ENTRY_DESCRIPTION: fids})
    changed_count = own_inodes.height if task.fids is not None else 0
    if task.fids is None and task.changed_since_point_id is not None:
        changed_count = int((own_inodes["point_id"] > task.changed_since_point_id).sum())
    summary = FileSummary(
        own_inodes.height, changed_count, summarize_chunks(chunks, data), problems
    )
    return FileResult([], summary)


def _get_end_fid(task: FileTask) -> int:
    return task.end[0] + (task.end[1] > 0)


def _scan_rows(view: View, task: FileTask, table: Table) -> Iterable[pl.DataFrame]:
    if task.fids is not None:
        return [view.read_rows(table, task.fids)]
    return view.scan_table(table, task.start[:1], (_get_end_fid(task),))


def _read_or_divide_inodes(pages: Iterable[pl.DataFrame]) -> tuple[pl.DataFrame, list[FileKey]]:
    """Return all rows or, if they have large xattrs, the start of each page but the first."""
    kept_pages: list[pl.DataFrame] = []
    bounds, memory_bytes = [], 0.0
    for page in filter(len, pages):
        bounds.append((page["fid"][0], 0))
        memory_bytes += page.estimated_size()
        is_too_large = len(bounds) > 1 and memory_bytes > _MAX_INODE_MEMORY_BYTES
        kept_pages = [] if is_too_large else [*kept_pages, page]
    return INODES.concat_rows(kept_pages), [] if kept_pages else bounds[1:]


def _omit_continued_file(task: FileTask, rows: pl.DataFrame) -> pl.DataFrame:
    return rows.filter(pl.col("fid") != task.start[0]) if task.start[1] else rows


def _divide_by_inodes(task: FileTask, inodes: pl.DataFrame) -> list[FileKey]:
    """Return the start of each part but the first."""
    if inodes.height > 2 * task.max_inode_count:
        return [(fid, 0) for fid in inodes["fid"][task.max_inode_count :: task.max_inode_count]]
    sizes = inodes["size"].fill_null(0).clip(0, _MAX_TOTAL_FILE_BYTES).to_numpy()
    # Each change of this index starts a part, so a file of the maximum size is alone in its own.
    is_large = sizes == _MAX_TOTAL_FILE_BYTES
    part_indexes = (sizes.cumsum() - sizes) // _MAX_TOTAL_FILE_BYTES + is_large.cumsum()
    starts = np.flatnonzero(np.diff(part_indexes)) + 1
    return [(fid, 0) for fid in inodes["fid"].gather(starts)]


def _scan_chunks(view: View, task: FileTask, inodes: pl.DataFrame) -> Iterable[pl.DataFrame]:
    if task.fids is None:
        return view.scan_table(CHUNKS, task.start, task.end)
    if inodes.height != 1 or (inodes["size"][0] or 0) < _MAX_TOTAL_FILE_BYTES:
        return [CHUNKS.slice_range(view.read_rows(CHUNKS, task.fids), task.start, task.end)]
    # The other FIDs have no inode, and so no chunk unless the backup is inconsistent.
    fid = inodes["fid"][0]
    others = view.read_rows(CHUNKS, task.fids - BitMap64([fid]))
    return itertools.chain(
        [CHUNKS.slice_range(others, task.start, (fid, 0))],
        view.scan_table(CHUNKS, max(task.start, (fid, 0)), min(task.end, (fid + 1, 0))),
        [CHUNKS.slice_range(others, (fid, 0), task.end)],
    )


def _read_or_divide_chunks(
    task: FileTask, pages: Iterable[pl.DataFrame]
) -> tuple[list[pl.DataFrame], list[FileKey]]:
    """Return all `pages` or, if they have too much data, the start of each part but the first."""
    kept_pages: list[pl.DataFrame] = []
    bounds: list[FileKey] = []  # From the first block on.
    total_bytes, is_too_large = 0, False
    for page in filter(len, pages):
        bounds = bounds or [_get_block_key(page, 0)]
        lengths = page["length"].fill_null(0).to_numpy()
        ends = total_bytes + lengths.cumsum()
        total_bytes = int(ends[-1])
        is_bound = (ends - lengths) // task.batch_bytes < ends // task.batch_bytes
        for index in np.flatnonzero(is_bound).tolist():
            if (key := _get_block_key(page, index)) > bounds[-1]:
                bounds.append(key)
        # A part can exceed `batch_bytes` by a block, which should not divide it again.
        is_too_large = len(bounds) > 1 and total_bytes > task.batch_bytes * 9 // 8
        kept_pages = [] if is_too_large else [*kept_pages, page]
    return kept_pages, bounds[1:] if is_too_large else []


def _get_block_key(chunks: pl.DataFrame, index: int) -> FileKey:
    return chunks["fid"][index], chunks["offset"][index] // BLOCK_BYTES * BLOCK_BYTES


def _create_parts(task: FileTask, bounds: list[FileKey]) -> FileResult:
    def list_parts() -> Iterator[FileTask]:
        for start, end in itertools.pairwise([task.start, *bounds, task.end]):
            part = task._replace(start=start, end=end)
            if task.fids is not None:
                part = part._replace(fids=slice_fids(task.fids, start[0], _get_end_fid(part) - 1))
            yield part

    return FileResult(list(list_parts()), None)


def _check_inodes(view: View, task: FileTask, inodes: pl.DataFrame) -> Problems:
    """Only the parent index finds the entries of some files without a scan of all."""
    problems = {INVALID_INODE_DESCRIPTION: find_invalid_inodes(inodes)}
    if not view.manifest.has_parent_index:
        return problems
    hints = _omit_continued_file(task, PARENTS.concat_rows(list(_scan_rows(view, task, PARENTS))))
    fids = view.lookup_entries(hints).join(hints, PARENTS.key_columns, "semi")["fid"]
    root = inodes.filter(fid=ROOT_FID)["fid"]  # It counts as named.
    problems[DATALESS_DESCRIPTION] = find_dataless_files(view, inodes)
    entries = count_entries(pl.concat([fids, root]))
    return problems | compare_link_counts(view, count_inodes(inodes), entries)
