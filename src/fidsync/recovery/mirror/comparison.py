"""A read-only comparison of a mirror's whole tree with its point.

An entry with its recorded signature is unmodified. The mirror's own renames can outdate a
signature, so any other entry is compared with the backup.
"""

import errno
import math
import os
import stat
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from pyroaring import BitMap64

from fidsync.errors import ConfigurationError
from fidsync.recovery.access import ACL_NAMES, limit_mode_for_other_group, limit_mode_without_acls
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    Directories,
    closing_descriptor,
)
from fidsync.recovery.destination.index import DestinationIndex, compute_signature, open_index
from fidsync.recovery.destination.properties import get_short_path
from fidsync.recovery.destination.update import LOST_AND_FOUND, resolve_local_path
from fidsync.recovery.mirror.index import lock_index, read_mirror_state
from fidsync.recovery.points.handle import (
    ViewHandle,
    create_handle,
    open_cached_repository,
    open_cached_view,
)
from fidsync.recovery.points.reader import Extent, read_extents
from fidsync.recovery.points.tree import Inode, Link, iterate_inodes
from fidsync.recovery.progress import ReportProgress, ignore_progress
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.repository import Repository

_DIRECTORIES_PER_TASK = 200
_TIME_GRANULARITIES_NS = 1, 100, 10**3, 10**6, 10**9  # The destination rounds down to one of these.


class Differences(msgspec.Struct):
    """Paths are relative. The entries of a missing or unexpected directory are not listed."""

    modified_files: list[bytes] = []
    missing_files: list[bytes] = []
    unexpected_files: list[bytes] = []


class ComparisonTask(NamedTuple):
    view: ViewHandle
    destination_path: Path
    index_path: Path
    root_fid: int
    directory_fids: BitMap64
    compares_owners: bool  # Only root can restore them.
    max_compared_bytes: float = math.inf  # The data of a larger file is not read.


def compare_mirror(
    repository: Repository,
    destination_path: Path,
    index_path: Path,
    worker_count: int | None = None,
    report_progress: ReportProgress = ignore_progress,
) -> Differences:
    """Compare a stopped mirror with the point of its last finished update."""
    destination_path, result = resolve_local_path(destination_path), Differences()
    with (
        lock_index(index_path, destination_path, waits=False),
        repository.pin_manifest() as manifest,
        WorkerPool(worker_count) as pool,
    ):
        state = read_mirror_state(index_path)
        if state.repository_id != manifest.repository_id:
            raise ConfigurationError(f"{index_path} belongs to repository {state.repository_id}")
        if state.target or not state.base:
            raise ConfigurationError("the mirror's update is unfinished; run `mirror --once` first")
        with open_index(index_path) as index:
            fids = index.select_fids("SELECT fid FROM unchanged WHERE is_directory")
        fids.add(state.base.root_fid)
        view = create_handle(repository, repository.open_view(manifest, state.base.point_id))
        paths = destination_path, index_path.absolute()
        compares_owners = index_path.stat().st_uid == 0
        tasks = (
            ComparisonTask(
                view,
                *paths,
                state.base.root_fid,
                fids[i : i + _DIRECTORIES_PER_TASK],
                compares_owners,
            )
            for i in range(0, len(fids), _DIRECTORIES_PER_TASK)
        )
        for task, part in pool.run_tasks(compare_directories, tasks):
            result.modified_files += part.modified_files
            result.missing_files += part.missing_files
            result.unexpected_files += part.unexpected_files
            report_progress(
                "Comparing directories", fids.rank(task.directory_fids.max()), len(fids)
            )
    return Differences(*map(sorted, msgspec.structs.astuple(result)))


def compare_directories(task: ComparisonTask) -> Differences:
    result, suspects = Differences(), list[tuple[int, Link]]()
    with (
        open_index(task.index_path) as index,
        closing_descriptor(os.open(task.destination_path, DIRECTORY_FLAGS)) as root,
        closing(Directories(index, task.root_fid, root)) as directories,
    ):
        index.connection.execute("BEGIN")  # Otherwise each query locks and validates the file.
        if task.root_fid in task.directory_fids:
            suspects.append((task.root_fid, Link(task.root_fid, b".")))
        for fid in task.directory_fids:
            try:
                directory = directories.open_directory(fid)
            except (FileNotFoundError, NotADirectoryError):  # The listing of an ancestor shows it.
                continue
            suspects += _compare_listing(index, directory, fid, result)
        rows = open_cached_view(task.view).read_inodes(BitMap64(fid for fid, _ in suspects))
        inodes = {inode.fid: inode for inode in iterate_inodes(rows)}
        for fid, link in suspects:
            path = get_short_path(directories.open_directory(link.parent_fid), link.name)
            if fid not in inodes or not _is_equal(task, path, inodes[fid]):
                result.modified_files.append(index.get_path(link))
    with suppress(ValueError):
        result.unexpected_files.remove(LOST_AND_FOUND.encode())
    return result


def _compare_listing(
    index: DestinationIndex, directory: int, parent_fid: int, result: Differences
) -> list[tuple[int, Link]]:
    """Add the differing names to `result`. Return the entries that lack their signature."""
    names, suspects = set(map(os.fsencode, os.listdir(directory))), []
    query = (
        "SELECT fid, name, signature FROM unchanged LEFT JOIN signatures USING (fid) "
        "WHERE parent_fid = ?"
    )
    for fid, name, signature in index.connection.execute(query, [parent_fid]).fetchall():
        if name not in names:
            result.missing_files.append(index.get_path(Link(parent_fid, name)))
        elif compute_signature(os.lstat(name, dir_fd=directory)) != signature:
            suspects.append((fid, Link(parent_fid, name)))
        names.discard(name)
    result.unexpected_files += (index.get_path(Link(parent_fid, name)) for name in names)
    return suspects


def _is_equal(task: ComparisonTask, path: bytes, inode: Inode) -> bool:
    if not has_equal_status(path, inode, task.compares_owners):
        return False
    if not stat.S_ISREG(inode.mode) or inode.is_excluded or inode.size > task.max_compared_bytes:
        return True
    store = open_cached_repository(task.view.url).store
    pages = open_cached_view(task.view).scan_table(CHUNKS, (inode.fid, 0), (inode.fid, inode.size))
    return has_equal_data(
        path, inode, (item for rows in pages for item in read_extents(store, rows))
    )


def has_equal_status(path: bytes, inode: Inode, compares_owners: bool) -> bool:
    """Compare all but the data of a regular file."""
    status = os.lstat(path)
    mode = stat.S_IFMT(inode.mode) if inode.is_excluded else inode.mode
    xattrs = {name: value for name, value in inode.decode_xattrs().items() if _is_compared(name)}
    if not compares_owners:  # Expect what `AttributeWriter` sets without root.
        if stat.S_ISDIR(mode):
            mode |= stat.S_IRUSR | stat.S_IXUSR
        elif (status.st_uid, status.st_gid) != (inode.uid, inode.gid):
            mode &= ~(stat.S_ISUID | stat.S_ISGID)
        if status.st_gid != inode.gid:
            mode = limit_mode_for_other_group(limit_mode_without_acls(mode, xattrs))
            xattrs = {name: xattrs[name] for name in xattrs.keys() - ACL_NAMES}
    if stat.S_ISLNK(mode):
        mode = stat.S_IFLNK | stat.S_IMODE(status.st_mode)  # Linux cannot set it.
    times = (inode.mtime_ns // unit * unit for unit in _TIME_GRANULARITIES_NS)
    if status.st_mode != mode or status.st_mtime_ns not in times:
        return False
    if compares_owners and (status.st_uid, status.st_gid) != (inode.uid, inode.gid):
        return False
    if _read_xattrs(path) != xattrs:
        return False
    if stat.S_ISLNK(mode):
        return os.readlink(path) == inode.symlink_target
    if not stat.S_ISREG(mode):
        return True
    return status.st_size == (0 if inode.is_excluded else inode.size)


def _is_compared(xattr_name: bytes) -> bool:
    """The destination's kernel or fidsync itself can write the others."""
    is_user = xattr_name.startswith(b"user.") and not xattr_name.startswith(b"user.fidsync.")
    return is_user or xattr_name in ACL_NAMES


def _read_xattrs(path: bytes) -> dict[bytes, bytes]:
    try:
        names = filter(_is_compared, map(os.fsencode, os.listxattr(path, follow_symlinks=False)))
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return {}
    return {name: os.getxattr(path, name, follow_symlinks=False) for name in names}


def has_equal_data(path: bytes, inode: Inode, extents: Iterable[Extent]) -> bool:
    position = 0
    with closing_descriptor(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)) as file:
        for extent in extents:
            data = extent.get_intact_data()[: inode.size - extent.offset]
            if not _is_zero(file, position, extent.offset):
                return False
            if os.pread(file, len(data), extent.offset) != data:
                return False
            position = extent.offset + len(data)
        return _is_zero(file, position, inode.size)


def _is_zero(file: int, start: int, end: int) -> bool:
    try:
        while start < end and (start := os.lseek(file, start, os.SEEK_DATA)) < end:
            if os.pread(file, min(end - start, BLOCK_BYTES), start).strip(b"\0"):
                return False
            start += BLOCK_BYTES
    except OSError as error:
        if error.errno != errno.ENXIO:  # Only a hole follows.
            raise
    return True
