"""Reads single inodes of a mounted snapshot by FID, through the directory `.lustre/fid`."""

import errno
import itertools
import mmap
import os
import secrets
import stat
import struct
import threading
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from fidsync.changelog.fid import ROOT_FID, InvalidFidError, format_fid
from fidsync.source.interface import SkipReason
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.layouts import Layout, hash_identity
from fidsync.source.lustre.messages import ByteRange, Entry, Inode
from fidsync.source.lustre.properties import (
    PROPERTIES_XATTR,
    encode_properties,
    is_portable_xattr,
    read_properties,
    read_special_properties,
)
from fidsync.source.times import clamp_time
from fidsync.source_errors import UnreadableFileError

MAX_READ_BYTES = 4 << 20

_PAGE_BYTES = mmap.PAGESIZE
_STAT_ATTEMPT_COUNT = 5  # Another thread can use or take a lock while it should be cancelled.
_MIN_SPARSE_BYTES = 1 << 20  # Reading a smaller file is cheaper than asking the OST for its holes.
_MIN_TRACKED_BYTES = 128 << 10  # A smaller file has one ZFS record.
_MAX_FILE_EXTENT_COUNT = 1_000_000  # At most 28 MB in a reply.
# `listxattr` omits them. Lustre returns only the one of the client's own security module.
_LABEL_XATTRS = ("security.selinux", "security.SMACK64")


class _Buffers(threading.local):
    def __init__(self) -> None:
        self.aligned = memoryview(mmap.mmap(-1, MAX_READ_BYTES + 2 * _PAGE_BYTES))


_buffers = _Buffers()


class MountedFiles:
    """Thread-safe and picklable. It has no open descriptor between calls."""

    def __init__(
        self, mount_path: Path, cancel_locks: Callable[[], None], omitted_targets: list[str]
    ) -> None:
        self._omitted_targets = omitted_targets
        self._mount_path = mount_path
        self._cancel_locks = cancel_locks
        # LFSCK's directories have normal FIDs, although no listing of the root leads to them.
        entries = llapi.read_directory(f"{mount_path}/.lustre/lost+found")
        self._lost_and_found_fids = {llapi.convert_inode_number(number) for _, number in entries}

    def _get_path(self, fid: int) -> str:
        if fid == ROOT_FID:
            return str(self._mount_path)
        return f"{self._mount_path}/.lustre/fid/[{format_fid(fid)}]"

    @contextmanager
    def _open_inode(self, fid: int) -> Iterator[tuple[int, int | None]]:
        """Yield `fid` and its descriptor, the directory of a stripe and None, or 0 and None."""
        if llapi.is_reserved_fid(fid) or fid in self._lost_and_found_fids:
            yield 0, None
            return
        try:
            descriptor = os.open(self._get_path(fid), os.O_PATH | os.O_NOFOLLOW)
        except FileNotFoundError:
            yield 0, None
        except PermissionError:
            # Lustre refuses to look up a stripe, which includes the old FID of a partly migrated
            # directory, and gives it the path of its directory.
            path = llapi.resolve_fid(self._mount_path, fid)
            if (directory_fid := llapi.resolve_path(self._mount_path, path) if path else 0) == fid:
                raise
            yield directory_fid, None
        else:
            try:
                yield fid, descriptor
            finally:
                os.close(descriptor)

    def find_visible_fid(self, fid: int) -> int:
        with self._open_inode(fid) as (visible_fid, _):
            return visible_fid

    def _stat_inode(self, fid: int) -> os.stat_result | None:
        """Return None unless a directory entry names `fid`."""
        # A single lstat would also report ENOENT for a file whose OST object is lost.
        with self._open_inode(fid) as (_, descriptor):
            if descriptor is None:
                return None
            status = stat_descriptor(descriptor, self._cancel_locks)
        has_unfetched_count = stat.S_ISDIR(status.st_mode) and status.st_nlink == 1
        if has_unfetched_count and self._read_xattr(fid, "trusted.lmv"):
            raise OSError(errno.ESTALE, "a stripe of the directory reports no attributes")
        return status if _is_linked(fid, status) else None

    def _stat_metadata(self, fid: int) -> llapi.MetadataStatus | None:
        """Like `_stat_inode`, but it depends on no OST."""
        with self._open_inode(fid) as (_, descriptor):
            if descriptor is None:
                return None
            status = llapi.stat_metadata(descriptor)
        return status if _is_linked(fid, status) else None

    def read_inode(self, fid: int) -> Inode | None:
        with _report_unreadable(fid):
            if (status := self._stat_inode(fid)) is None:
                return None
            xattrs = _read_portable_xattrs(path := os.fsencode(self._get_path(fid)))
            inode = Inode(
                fid,
                status.st_mode,
                status.st_uid,
                status.st_gid,
                status.st_nlink,
                status.st_size,
                status.st_rdev,
                clamp_time(status.st_atime_ns),
                clamp_time(status.st_mtime_ns),
                clamp_time(status.st_ctime_ns),
                0,
                os.readlink(path) if stat.S_ISLNK(status.st_mode) else None,
                None,
            )
            if stat.S_ISREG(inode.mode):
                inode = self._describe_file(inode, xattrs)
            elif stat.S_ISDIR(inode.mode):
                with self._open_file(fid, os.O_DIRECTORY) as descriptor:
                    _add_properties(xattrs, descriptor, inode)
            else:
                xattrs[PROPERTIES_XATTR] = encode_properties(read_special_properties(path))
            encoded_xattrs = msgspec.msgpack.encode(dict(sorted(xattrs.items())))
            return inode._replace(xattrs=encoded_xattrs if xattrs else None)

    def _describe_file(self, inode: Inode, xattrs: dict[bytes, bytes]) -> Inode:
        """Lustre's version sums per-OST counters, so it is comparable only within one layout."""
        value = self._read_xattr(inode.fid, "lustre.lov")
        layout, reason = Layout(value), None
        has_properties = False
        try:
            with self._open_file(inode.fid) as descriptor:  # It restores no released file.
                _add_properties(xattrs, descriptor, inode)
                has_properties = True
                # An MDT that has no version yet tries to store one. On a snapshot that fails,
                # and dumps a kernel stack.
                is_unwritten = not inode.size and None in layout.list_targets()
                has_version = not (layout.is_released or is_unwritten)
                version = self._read_version(descriptor, layout) if has_version else 0
        except OSError as error:
            if error.errno != errno.ENOKEY:
                # A random version forces a read of the data, unless the file is excluded.
                return inode._replace(data_version=secrets.randbits(63) if has_properties else None)
            version, reason = 0, SkipReason.ENCRYPTED
        if layout.is_released:
            version = llapi.parse_archived_version(self._read_xattr(inode.fid, "trusted.hsm"))
            reason = SkipReason.RELEASED
        return inode._replace(
            data_version=hash_identity(b"%d %d %b" % (version, inode.size, value)),
            archive_version=version,
            layout_id=layout.compute_id() if inode.size > _MIN_TRACKED_BYTES else None,
            skip_reason=reason if inode.size else None,
        )

    def _read_version(self, descriptor: int, layout: Layout) -> int:
        if len(layout.valid_mirrors) > 1:  # Each has its own version, and Lustre picks any.
            mirrors = layout.list_available_mirrors(self._omitted_targets) or layout.valid_mirrors
            llapi.select_mirror(descriptor, mirrors[0][0].mirror_id)
        return llapi.get_data_version(descriptor)

    def read_layout(self, fid: int) -> bytes:
        with _report_unreadable(fid):
            return (
                self._read_xattr(fid, "trusted.lov") if self.find_visible_fid(fid) == fid else b""
            )

    def iterate_entries(self, fid: int) -> Generator[Entry]:
        with _report_unreadable(fid):
            status = self._stat_metadata(fid)
            if not status or not stat.S_ISDIR(status.st_mode):
                return
            try:
                for name, inode_number in llapi.read_directory(self._get_path(fid)):
                    yield fid, name, llapi.convert_inode_number(inode_number)
            except OSError:
                # Lustre refuses to list a foreign directory, and to create an entry in it.
                if not llapi.is_foreign(self._read_xattr(fid, "trusted.lmv")):
                    raise

    def read_links(self, fid: int) -> list[Entry]:
        with _report_unreadable(fid):
            has_links = fid != ROOT_FID and self._stat_metadata(fid)
            value = self._read_xattr(fid, "trusted.link") if has_links else b""
            return [(*link, fid) for link in llapi.parse_links(value)] if value else []

    def count_links(self, fid: int) -> int:
        """Return 0 for an absent inode or a stripe. `trusted.link` omits the links past 4 KiB."""
        with _report_unreadable(fid):
            if not (status := self._stat_metadata(fid)):
                return 0
            return 1 if stat.S_ISDIR(status.st_mode) else status.st_nlink

    def _read_xattr(self, fid: int, name: str) -> bytes:
        """Return an empty value if the inode or the attribute is absent."""
        try:
            return os.getxattr(self._get_path(fid), name, follow_symlinks=False)
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.ENODATA):
                return b""
            raise

    def resolve_migration(self, fid: int) -> int | None:
        with _report_unreadable(fid):
            if (visible_fid := self.find_visible_fid(fid)) != fid:
                return visible_fid
            return fid if llapi.is_migrating(self._read_xattr(fid, "trusted.lmv")) else None

    def list_extents(self, fid: int) -> list[ByteRange]:
        with _report_unreadable(fid):
            status = self._stat_inode(fid)
        if status is None or not stat.S_ISREG(status.st_mode) or not status.st_size:
            return []
        if status.st_size <= _MIN_SPARSE_BYTES:
            return [(fid, 0, status.st_size)]
        extents, end = [], 0
        with _report_unreadable(fid), self._open_file(fid) as descriptor:
            while end < status.st_size:
                try:
                    start = os.lseek(descriptor, end, os.SEEK_DATA)
                except OSError as error:
                    if error.errno == errno.ENXIO:
                        break
                    raise
                end = os.lseek(descriptor, start, os.SEEK_HOLE)
                extents.append((fid, start, end - start))
                if len(extents) > _MAX_FILE_EXTENT_COUNT:
                    extents = merge_nearest_extents(extents)
        return extents

    def read_range(self, byte_range: ByteRange) -> bytes:
        """Read at most `MAX_READ_BYTES`."""
        fid, offset, length = byte_range
        start = offset % _PAGE_BYTES
        buffer, end = _buffers.aligned[: start + length + -(start + length) % _PAGE_BYTES], 0
        with _report_unreadable(fid), self._open_file(fid) as descriptor:
            while end < start + length and end % _PAGE_BYTES == 0:
                if not (count := os.preadv(descriptor, [buffer[end:]], offset - start + end)):
                    break
                end += count
        return bytes(buffer[start : min(end, start + length)]).ljust(length, b"\0")

    @contextmanager
    def _open_file(self, fid: int, flags: int = os.O_DIRECT) -> Iterator[int]:
        # With the page cache, readahead would fetch megabytes of unchanged data.
        descriptor = os.open(self._get_path(fid), os.O_RDONLY | os.O_NOFOLLOW | flags)
        try:
            yield descriptor
        finally:
            os.close(descriptor)


def _is_linked(fid: int, status: os.stat_result | llapi.MetadataStatus) -> bool:
    if llapi.convert_inode_number(status.st_ino) != fid:
        raise InvalidFidError(f"inode number {status.st_ino:#x} is not FID {format_fid(fid)}")
    return status.st_nlink > 0


def _read_portable_xattrs(path: bytes) -> dict[bytes, bytes]:
    names = set(filter(is_portable_xattr, os.listxattr(path, follow_symlinks=False)))
    xattrs = {}
    for name in names.union(_LABEL_XATTRS):
        try:
            xattrs[os.fsencode(name)] = os.getxattr(path, name, follow_symlinks=False)
        except OSError as error:
            if name in names or error.errno not in (errno.ENODATA, errno.EOPNOTSUPP):
                raise
    return xattrs


def _add_properties(xattrs: dict[bytes, bytes], descriptor: int, inode: Inode) -> None:
    properties = read_properties(descriptor, stat.S_ISDIR(inode.mode))
    xattrs[PROPERTIES_XATTR] = encode_properties(properties)


def merge_nearest_extents(extents: list[ByteRange]) -> list[ByteRange]:
    """Cover the sorted `extents` of one file with half as many, by including the smaller holes."""
    holes = [start - sum(previous[1:]) for previous, (_, start, _) in itertools.pairwise(extents)]
    max_hole_length = sorted(holes)[len(holes) // 2]
    merged = extents[:1]
    for hole_length, extent in zip(holes, extents[1:], strict=True):
        if hole_length <= max_hole_length:
            fid, start, length = merged[-1]
            merged[-1] = fid, start, length + hole_length + extent[2]
        else:
            merged.append(extent)
    return merged


def stat_descriptor(descriptor: int, cancel_locks: Callable[[], None]) -> os.stat_result:
    """Like `os.fstat`, but tries to get the attributes of every stripe of a directory.

    A client does not fetch those of a stripe whose lock it has cached, as after a refused lookup
    or the eviction of the inode. The stripe's times then count as 0, and the link count is 1.
    """
    for _ in range(_STAT_ATTEMPT_COUNT):
        status = os.fstat(descriptor)
        if not stat.S_ISDIR(status.st_mode) or status.st_nlink != 1:
            break
        cancel_locks()
    return status


@contextmanager
def _report_unreadable(fid: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnreadableFileError(f"cannot read {format_fid(fid)}: {error.strerror}") from error
    except (InvalidFidError, struct.error) as error:  # A malformed layout or link attribute.
        raise UnreadableFileError(f"cannot read {format_fid(fid)}: {error}") from error
