"""Reads a recovery point or a local directory as a stream of tree entries."""

import errno
import itertools
import os
import stat
from collections.abc import Iterator
from pathlib import Path

from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type
from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import FidsyncError
from fidsync.recovery.destination.content import read_nonzero_data
from fidsync.recovery.destination.directories import closing_descriptor
from fidsync.recovery.destination.update import Destination
from fidsync.recovery.point import OmittedError, PointTree, is_damaged
from fidsync.recovery.reader import read_extents, read_file_rows
from fidsync.recovery.tree import Inode, iterate_inodes
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store
from fidsync.source.tree import TreeEntry
from fidsync.text import escape_text

_BATCH_ENTRY_COUNT = 20_000

Chunks = Iterator[tuple[int, bytes]]


def check_point(view: View) -> None:
    """Raise an error unless `read_point` can return the whole tree of the cut."""
    if not view.point.is_complete or is_damaged(view.manifest, view.point):
        raise OmittedError(
            f"point {view.point_id} is {'damaged' if view.point.is_complete else 'partial'}; "
            "select another, or copy what it has with `fidsync restore --partial` and pass --from"
        )


def count_included_entries(view: View) -> int:
    if not view.point.exclude_patterns:
        return view.point.entry_count
    return sum(rows.height for rows in PointTree(view).walk_directories(BitMap64([ROOT_FID])))


def read_point(store: Store, view: View) -> Iterator[TreeEntry]:
    """Yield all entries but those that the point's path rules exclude."""
    check_point(view)
    directory_paths = {ROOT_FID: b""}
    tree = PointTree(view)
    yield _convert_inode(b"", tree.resolve_path(b"/").get_inode(), iter(()))
    for level in tree.walk_directories(BitMap64([ROOT_FID])):
        # In FID order, the chunks of consecutive files are consecutive too.
        for rows in level.sort("fid").iter_slices(_BATCH_ENTRY_COUNT):
            chunk_rows = read_file_rows(view, rows.filter(has_file_type(stat.S_IFREG)))
            unread_fids = set(chunk_rows["fid"])
            files = itertools.groupby(read_extents(store, chunk_rows), lambda extent: extent.fid)
            links = rows.select("parent_fid", "name").iter_rows()
            for (parent_fid, name), inode in zip(links, iterate_inodes(rows), strict=True):
                path = os.path.join(directory_paths[parent_fid], name)
                if stat.S_ISDIR(inode.mode):
                    directory_paths[inode.fid] = path
                extents = next(files)[1] if inode.fid in unread_fids else iter(())
                unread_fids.discard(inode.fid)
                chunks = ((extent.offset, extent.get_intact_data()) for extent in extents)
                yield _convert_inode(path, inode, chunks)


def read_directory(root: Path) -> Iterator[TreeEntry]:
    """Raises an error after the last entry if the tree changed while it was read."""
    signature = 0
    for path, short_path, status in _walk_directory(root):
        signature += _hash_status(path, status)
        is_linked = status.st_nlink > 1 and not stat.S_ISDIR(status.st_mode)
        yield TreeEntry(
            path=path,
            # An overlay can keep the inode number of a link that it copied up and then modified.
            link_key=(status.st_dev, status.st_ino, status.st_ctime_ns) if is_linked else None,
            mode=status.st_mode,
            uid=status.st_uid,
            gid=status.st_gid,
            size=status.st_size,
            device=status.st_rdev,
            atime_ns=status.st_atime_ns,
            mtime_ns=status.st_mtime_ns,
            symlink_target=os.readlink(short_path) if stat.S_ISLNK(status.st_mode) else None,
            xattrs=_read_xattrs(short_path),
            chunks=_read_file(short_path) if stat.S_ISREG(status.st_mode) else iter(()),
        )
    if signature != sum(_hash_status(path, status) for path, _, status in _walk_directory(root)):
        raise FidsyncError(f"{root} changed while it was read; stop the programs that write to it")


def _convert_inode(path: bytes, inode: Inode, chunks: Chunks) -> TreeEntry:
    """As in a restore, an excluded file is empty and has mode 000."""
    return TreeEntry(
        path=path,
        link_key=inode.fid if inode.link_count > 1 and not stat.S_ISDIR(inode.mode) else None,
        mode=stat.S_IFMT(inode.mode) if inode.is_excluded else inode.mode,
        uid=inode.uid,
        gid=inode.gid,
        size=0 if inode.is_excluded else inode.size,
        device=inode.device,
        atime_ns=inode.atime_ns,
        mtime_ns=inode.mtime_ns,
        symlink_target=inode.symlink_target,
        xattrs=inode.decode_xattrs(),
        chunks=chunks,
    )


def _walk_directory(root: Path) -> Iterator[tuple[bytes, bytes, os.stat_result]]:
    """Yield each relative path, an equivalent path that is below PATH_MAX, and its status."""

    def raise_error(error: OSError) -> None:
        name = escape_text(str(error.filename))
        raise FidsyncError(f"cannot list {name} below {root}: {error.strerror}") from error

    with closing_descriptor(os.open(root, os.O_RDONLY | os.O_DIRECTORY)) as root_descriptor:
        yield b"", b"/proc/self/fd/%d/." % root_descriptor, os.fstat(root_descriptor)
        staging_name = os.fsencode(Destination(root, root_descriptor).staging_path.name)
        directories = os.fwalk(b".", onerror=raise_error, dir_fd=root_descriptor)
        for directory, directory_names, file_names, descriptor in directories:
            if directory == b"." and staging_name in directory_names:  # The index of a mirror.
                directory_names.remove(staging_name)
            for name in directory_names + file_names:
                short_path = b"/proc/self/fd/%d/%s" % (descriptor, name)
                yield os.path.join(directory[2:], name), short_path, os.lstat(short_path)


def _hash_status(path: bytes, status: os.stat_result) -> int:
    return hash((path, status.st_size, status.st_mtime_ns, status.st_ctime_ns))


def _read_xattrs(path: bytes) -> dict[bytes, bytes]:
    try:
        names = os.listxattr(path, follow_symlinks=False)
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return {}
    return {os.fsencode(name): os.getxattr(path, name, follow_symlinks=False) for name in names}


def _read_file(path: bytes) -> Chunks:
    with closing_descriptor(os.open(path, os.O_RDONLY | os.O_NOFOLLOW)) as descriptor:
        yield from read_nonzero_data(descriptor, 0, os.fstat(descriptor).st_size)
