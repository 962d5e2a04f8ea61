"""Reading the restored entries back, and comparing them with a second read of the backup."""

import itertools
import os
import posixpath
import stat
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type
from fidsync.errors import CorruptDataError
from fidsync.recovery.destination.directories import DIRECTORY_FLAGS, closing_descriptor
from fidsync.recovery.destination.local_paths import ABSENCE_ERRORS, open_short_path
from fidsync.recovery.destination.tasks import ENTRY_COST, TASK_BYTES
from fidsync.recovery.mirror.comparison import has_equal_data, has_equal_status
from fidsync.recovery.points.handle import ViewHandle, open_cached_repository, open_cached_tree
from fidsync.recovery.points.paths import is_resolved, resolve_paths
from fidsync.recovery.points.point import IS_AVAILABLE, PointTree
from fidsync.recovery.points.reader import read_extents, read_file_rows
from fidsync.recovery.points.tree import get_directory_fids, iterate_inodes
from fidsync.recovery.workers import WorkerPool


class CheckResult(NamedTuple):
    entry_count: int
    byte_count: int
    differing_paths: list[bytes]


class _Task(NamedTuple):
    view: ViewHandle
    destination: Path
    paths: dict[int, list[bytes]]  # By FID.


def check_paths(
    tree: PointTree, handle: ViewHandle, pool: WorkerPool, destination: Path, paths: Sequence[bytes]
) -> CheckResult:
    """Compare `destination/PATH`, for all entries at and below `paths`."""
    entry_count, byte_count, differing_paths = 0, 0, []
    tasks = (
        _Task(handle, destination, group)
        for rows in _list_entries(tree, paths)
        for group in _group_entries(rows)
    )
    for _, result in pool.run_tasks(_check_entries, tasks):
        entry_count += result.entry_count
        byte_count += result.byte_count
        differing_paths += result.differing_paths
    return CheckResult(entry_count, byte_count, sorted(set(differing_paths)))


def _list_entries(
    tree: PointTree, paths: Sequence[bytes]
) -> Iterator[list[tuple[int, bytes, int]]]:
    """Yield batches of FID, path and size."""
    steps = resolve_paths(tree.view, paths)
    fids = {path: steps[path][-1].fid for path in paths if is_resolved(path, steps[path])}
    inodes = tree.read_inodes(BitMap64(fids.values())).filter(IS_AVAILABLE)
    sizes, directory_fids = dict(inodes["fid", "size"].rows()), get_directory_fids(inodes)
    directories = {fid: path for path, fid in fids.items() if fid in directory_fids}
    yield [(fid, path, sizes[fid]) for path, fid in fids.items() if fid in sizes]
    # A selected directory below another is omitted from the walk as a second link.
    for rows in tree.walk_directories(directory_fids):
        columns = "fid", "parent_fid", "name", "size", has_file_type(stat.S_IFDIR)
        batch = []
        for fid, parent_fid, name, size, is_directory in (
            rows.filter(IS_AVAILABLE).select(columns).rows()
        ):
            batch.append((fid, path := posixpath.join(directories[parent_fid], name), size))
            if is_directory:
                directories[fid] = path
        yield batch


def _group_entries(rows: list[tuple[int, bytes, int]]) -> Iterator[dict[int, list[bytes]]]:
    paths: dict[int, list[bytes]] = {}
    cost = 0
    for fid, path, size in sorted(rows):
        if cost >= TASK_BYTES // 4 and fid not in paths:
            yield paths
            paths, cost = {}, 0
        paths.setdefault(fid, []).append(path)
        cost += ENTRY_COST + size
    if paths:
        yield paths


def _check_entries(task: _Task) -> CheckResult:
    tree, differing_paths = open_cached_tree(task.view), []
    inodes = tree.read_inodes(BitMap64(task.paths))
    files = inodes.filter(has_file_type(stat.S_IFREG) & pl.col("data_version").is_not_null())
    rows = read_file_rows(tree.view, files)
    fids_with_data = set(rows["fid"])
    extents = read_extents(open_cached_repository(task.view.url).store, rows)
    groups = itertools.groupby(extents, lambda extent: extent.fid)
    with closing_descriptor(os.open(task.destination, DIRECTORY_FLAGS)) as root:
        for inode in iterate_inodes(inodes):
            expected = next(groups)[1] if inode.fid in fids_with_data else iter(())
            inode_numbers = set()
            for index, path in enumerate(task.paths[inode.fid]):
                is_equal = False
                with (
                    suppress(CorruptDataError, *ABSENCE_ERRORS),
                    open_short_path(root, path) as short_path,
                ):
                    inode_numbers.add(os.lstat(short_path).st_ino)
                    has_data = stat.S_ISREG(inode.mode) and not inode.is_excluded and not index
                    is_equal = (
                        len(inode_numbers) == 1
                        and has_equal_status(short_path, inode, os.geteuid() == 0)
                        and (not has_data or has_equal_data(short_path, inode, expected))
                    )
                if not is_equal:
                    differing_paths.append(path)
    entry_count = sum(map(len, task.paths.values()))
    return CheckResult(entry_count, sum(files["size"].to_list()), differing_paths)
